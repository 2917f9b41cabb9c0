"""Reads a file of payments into the same calls as `stepwise tx send --file` does."""

import codecs
import csv
import io
import json
import re
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from html.entities import html5
from pathlib import Path

NEEDED = ("from", "to", "amount")
DELIMITERS = ",;\t|"
MAX_TITLE_LINES = 20
UNNAMED = "a column without a name"
# The currency of a row that names none.
DEFAULT_CURRENCY = "MRW"
# Padding, an invisible character, a long number that a spreadsheet has rounded, a guard against spreadsheets, or HTML's escapes.
DAMAGED = re.compile(
    r"^\s|\s$|[\0\u200b\ufeff]|^\d+([.,]\d+)?[eE]\+\d+$|^['`]|^=\".*\"$|^\"([^\"]|\"\")*\"$"
    r"|&(#\d+|#[xX][0-9a-fA-F]+);"
)


class Payments(list[str]):
    """A file's calls. `pay` compares `decimals`, with which each currency's amounts were scaled, with the ledger's."""

    def __init__(
        self, calls: Iterable[str], decimals: Mapping[str, int], verbatim: Mapping[int, tuple[str, str]]
    ) -> None:
        super().__init__(calls)
        self.decimals, self._verbatim = decimals, verbatim

    def verbatim(self) -> list[str] | None:
        """Gives the calls with each cell as it stands, if those are others. A call that has been replaced stays so.

        The command of 0.9.0 sent these, and a list that has begun can be finished only with the same calls.
        """
        calls = list(self)
        for place, (call, as_it_stands) in self._verbatim.items():
            if calls[place : place + 1] == [call]:
                calls[place] = as_it_stands
        return calls if calls != self else None


def read_payments(
    path: str | Path,
    decimals: int | Mapping[str, int],
    *,
    decimal_comma: bool = False,
    columns: Mapping[str, str] | None = None,
    ignore: Collection[str] = (),
    expect_total: int | Mapping[str, int] | None = None,
) -> Payments:
    """Gives a transfer for each row of a CSV file, or raises ValueError with the line that is in doubt.

    With 2 `decimals`, 12.5 is 1250 cents. Each column that is not in `ignore` gives the field of its name, or the one
    that `columns` names it for, as in `{"to": "IBAN"}`. `expect_total` is the sum in the smallest unit.
    A file with several currencies needs both numbers for each, as in `{"EUR": 2, "JPY": 0}`.
    """
    data = Path(path).read_bytes()
    text = data.decode(
        "utf-16" if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8-sig"
    )
    renamed = {name.strip().lower(): field for field, name in (columns or {}).items()}
    renamed |= {name.strip().lower(): "" for name in ignore}
    mark, has_total = "," if decimal_comma else ".", expect_total is not None
    calls, totals, used = [], Counter[str](), {}
    verbatim, scaled = {}, {}
    for line, row, cells, unended in _rows(text, renamed, has_total):
        currency = row.get("currency", DEFAULT_CURRENCY).strip()
        try:
            if not isinstance(decimals, int) and currency not in decimals:
                raise ValueError(f"`decimals` does not give those of {currency!r}")
            used[currency] = decimals if isinstance(decimals, int) else decimals[currency]
            if unended is not None:
                _check_whole(row, unended, used[currency], mark, has_total)
            fields = _fields(row, used[currency], mark)
        except ValueError as error:
            raise ValueError(f"line {line}: {error}") from None
        totals[currency] += int(fields["amount"])
        # No count of the smallest unit has a decimal mark.
        if used[currency] or mark in row["amount"]:
            scaled[currency] = used[currency]
        calls.append(_transfer(fields))
        as_it_stands = {field: cells[field] for field in fields} | {"amount": fields["amount"]}
        if as_it_stands != fields:
            verbatim[len(calls) - 1] = calls[-1], _transfer(as_it_stands)
    if not calls:
        raise ValueError("the file holds no payments")
    if len(used) > 1 and isinstance(decimals, int) and decimals:
        raise ValueError(
            f"the file has the currencies {sorted(used)}, so give the decimals of each, as in {used}"
        )
    if decimals == 0 and scaled:
        raise ValueError(
            f"amounts in {sorted(scaled)} have a decimal mark, so they do not count the smallest unit; give the decimals"
            " of each currency, as in {'EUR': 2, 'JPY': 0}"
        )
    if expect_total is not None:
        _check_totals(totals, expect_total)
    return Payments(calls, scaled, verbatim)


def _transfer(fields: Mapping[str, str]) -> str:
    return json.dumps({"transfer": fields}, ensure_ascii=False, separators=(",", ":"))


def _check_whole(row: Mapping[str, str], last_field: str, decimals: int, mark: str, has_total: bool) -> None:
    """Many programs leave out the last line ending, but so does a copy that was interrupted."""
    has_all_decimals = decimals and re.search(rf"[{mark}]\d{{{decimals}}}\s*$", row.get("amount", ""))
    if not (has_total and last_field in ("amount", "") or last_field == "amount" and has_all_decimals):
        raise ValueError(
            "the file stops with no line ending, so it may be cut short inside this row; if the row is whole, end its line"
        )


def _check_totals(totals: Counter[str], expected: int | Mapping[str, int]) -> None:
    if isinstance(expected, int):
        if len(totals) > 1:
            raise ValueError(f"the file's total is {dict(totals)}, so give expect_total in that form")
        if totals.total() != expected:
            raise ValueError(f"the file's total is {totals.total()}, not {expected}")
    elif totals != Counter(expected):
        raise ValueError(f"the file's total is {dict(totals)}, not {dict(expected)}")


def _rows(
    text: str, renamed: Mapping[str, str], has_total: bool
) -> Iterator[tuple[int, dict[str, str], dict[str, str], str | None]]:
    """Gives each row's line, its filled cells by field, and all its cells as they stand.

    With them comes its last field, if the file stops in that with nothing to end it.
    """
    lines = io.StringIO(text, newline="")
    above, delimiter, names = _header(lines, renamed)
    if absent := [name for name in renamed if name not in names]:
        raise ValueError(f"the column {absent[0]!r} is named, and the header has {names}")
    fields = [renamed.get(name, name or UNNAMED) for name in names]
    if twice := [field for field, name in zip(fields, names) if field and name and fields.count(field) > 1]:
        raise ValueError(f"two columns give the field {twice[0]!r}")
    reader = csv.reader(lines, delimiter=delimiter, strict=True)
    try:
        for cells in reader:
            line, bare = above + reader.line_num, [cell.strip().lower() for cell in cells]
            if not any(bare) or bare == names:
                continue
            if len(cells) != len(names):
                raise ValueError(f"line {line}: it has {len(cells)} cells, and the header has {len(names)}")
            if not has_total and any(
                cell.count(delimiter) >= len(names) - 1 and re.search("[\r\n]", cell) for cell in cells
            ):
                raise ValueError(
                    f"line {line}: a quoted cell goes on over lines that may be rows of their own"
                )
            as_they_stand = dict(zip(fields, cells))
            if _has_spaced_separators(cells, delimiter):
                cells[1:] = [cell.removeprefix(" ") for cell in cells[1:]]
            is_ended = lines.tell() < len(text) or text.endswith(("\n", "\r", '"'))
            row = {field: cell for field, cell in zip(fields, cells) if field and cell.strip()}
            # A column without a name has nothing to lose.
            yield line, row, as_they_stand, None if is_ended or fields[-1] == UNNAMED else fields[-1]
    except csv.Error as error:
        raise ValueError(f"line {above + reader.line_num}: {error}") from None


def _has_spaced_separators(cells: list[str], delimiter: str) -> bool:
    """Whether the row has a space after each separator, apart from those before a cell that is empty or needs quotes."""
    others = [cell for cell in cells[1:] if not cell.startswith(" ")]
    return len(cells) - len(others) > 2 and all(not it or {delimiter, '"', "\n"} & set(it) for it in others)


def _header(lines: io.StringIO, renamed: Mapping[str, str]) -> tuple[int, str, list[str]]:
    """Reads up to the header, and gives its line, its delimiter and its names. A title may stand above it."""
    title: list[str] = []
    while len(title) < MAX_TITLE_LINES and (line := lines.readline()):
        for delimiter in DELIMITERS:
            *others, cells = (next(csv.reader([it], delimiter=delimiter), []) for it in [*title, line])
            names = [cell.strip().lower() for cell in cells]
            if {renamed.get(name, name) for name in names}.issuperset(NEEDED):
                if any(sum(map(bool, other)) > 2 for other in others):
                    raise ValueError(f"a line above the header on line {len(title) + 1} may be data")
                return len(title) + 1, delimiter, names
        title.append(line)
    raise ValueError("no header has the columns from, to and amount; name them in `columns`")


def _fields(row: Mapping[str, str], decimals: int, mark: str) -> dict[str, str]:
    for field in NEEDED:
        if field not in row:
            raise ValueError(f"`{field}` is empty; if this is a total or a note, remove the line")
    if UNNAMED in row:
        raise ValueError(f"{row[UNNAMED]!r} stands in {UNNAMED}")
    # Another account's id may differ in just its padding.
    fields = {it: row[it] if it in ("from", "to") else row[it].strip() for it in [*NEEDED, *sorted(row)]}
    for field, text in fields.items():
        if field != "amount" and _seems_changed(text):
            raise ValueError(
                f"`{field}` is {row[field]!r}, which seems padded, invisible, in scientific notation, escaped or"
                " guarded against spreadsheets; mend it, or if it is meant, send that call as JSON"
            )
    return fields | {"amount": _smallest_units(fields["amount"], decimals, mark)}


def _seems_changed(text: str) -> bool:
    """Whether another program seems to have changed it. Quotes settle nothing, since some put them around every cell."""
    return bool(DAMAGED.search(text)) or any(f"{name};" in html5 for name in re.findall(r"&(\w+);", text))


def _smallest_units(text: str, decimals: int, mark: str) -> str:
    groups = " \u00a0\u202f'\u2019" + ("." if mark == "," else ",")
    number = rf"(\d+|[1-9]\d{{0,2}}([{groups}])\d{{3}}(?:\2\d{{3}})*)(?:[{mark}](\d+))?"
    if not (match := re.fullmatch(number, text, re.ASCII)):
        raise ValueError(f"{text!r} is no amount with the decimal mark {mark!r}; see `decimal_comma`")
    fraction = match[3] or ""
    if decimals >= 3 and not fraction and len(re.findall("[.,]", text)) == 1:
        raise ValueError(
            f"the mark in {text!r} may group thousands or begin the decimals; see `decimal_comma`"
        )
    # With three, the mark may as well group thousands.
    if fraction[decimals:].strip("0") or decimals < len(fraction) == 3:
        raise ValueError(f"{text!r} has more than {decimals} decimals, and nothing is rounded")
    return str(int(re.sub(r"\D", "", match[1]) + fraction[:decimals].ljust(decimals, "0")))
