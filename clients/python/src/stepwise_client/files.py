"""Reads a file of payments into the same calls as `stepwise tx send --file` does."""

import codecs
import csv
import io
import json
import re
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path

NEEDED = ("from", "to", "amount")
DELIMITERS = ",;\t|"
MAX_TITLE_LINES = 20
# Padding, a long number that a spreadsheet has rounded, or a guard against spreadsheets.
DAMAGED = re.compile(r"^\s|\s$|^\d+([.,]\d+)?[eE]\+\d+$|^(['`]|=\")")


def read_payments(
    path: str | Path,
    decimals: int,
    *,
    decimal_comma: bool = False,
    columns: Mapping[str, str] | None = None,
    ignore: Collection[str] = (),
    expect_total: int | None = None,
) -> list[str]:
    """Gives a transfer for each row of a CSV file, or raises ValueError with the line that is in doubt.

    With 2 `decimals`, 12.5 is 1250 cents. Each column that is not in `ignore` gives the field of its name, or the one
    that `columns` names it for, as in `{"to": "IBAN"}`. `expect_total` is the sum in the smallest unit.
    """
    data = Path(path).read_bytes()
    text = data.decode(
        "utf-16" if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8-sig"
    )
    renamed = {name.lower(): field for field, name in (columns or {}).items()}
    renamed |= {name.lower(): "" for name in ignore}
    calls, total = [], 0
    for line, row in _rows(text, renamed):
        try:
            fields = _fields(row, decimals, "," if decimal_comma else ".")
        except ValueError as error:
            raise ValueError(f"line {line}: {error}") from None
        total += int(fields["amount"])
        calls.append(json.dumps({"transfer": fields}, ensure_ascii=False, separators=(",", ":")))
    if calls and expect_total is None and not text.endswith(("\n", "\r", '"')):
        last, cell = list(row.items())[-1]
        is_whole = last == "amount" and re.search(rf"[.,]\d{{{decimals}}}$", cell)
        if last in (*NEEDED, "currency") and text.endswith(cell) and not is_whole:
            raise ValueError(
                f"line {line} has no line ending, so it may be cut short; end it, or give expect_total"
            )
    if expect_total not in (None, total):
        raise ValueError(f"the file's total is {total}, not {expect_total}")
    return calls


def _rows(text: str, renamed: Mapping[str, str]) -> Iterator[tuple[int, dict[str, str]]]:
    """Gives the filled cells of each row below the header, by field."""
    lines = io.StringIO(text, newline="")
    above, delimiter, names = _header(lines, renamed)
    fields = [renamed.get(name, name or "a column without a name") for name in names]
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
            if any(cell.count(delimiter) >= len(names) - 1 and re.search("[\r\n]", cell) for cell in cells):
                raise ValueError(
                    f"line {line}: a quoted cell goes on over lines that may be rows of their own"
                )
            yield line, {field: cell for field, cell in zip(fields, cells) if field and cell.strip()}
    except csv.Error as error:
        raise ValueError(f"line {above + reader.line_num}: {error}") from None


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
    for field, cell in row.items():
        if field != "amount" and DAMAGED.search(cell):
            raise ValueError(
                f"`{field}` is {cell!r}, which seems padded, rounded or guarded by another program"
            )
    fields = {field: row[field] for field in [*NEEDED, *sorted(row)]}
    return fields | {"amount": _smallest_units(row["amount"].strip(), decimals, mark)}


def _smallest_units(text: str, decimals: int, mark: str) -> str:
    groups = " \u00a0\u202f'\u2019" + ("." if mark == "," else ",")
    number = rf"(\d+|[1-9]\d{{0,2}}([{groups}])\d{{3}}(?:\2\d{{3}})*)(?:[{mark}](\d+))?"
    if not (match := re.fullmatch(number, text, re.ASCII)):
        raise ValueError(f"{text!r} is no amount with the decimal mark {mark!r}; see `decimal_comma`")
    fraction = match[3] or ""
    # With three, the mark may as well group thousands.
    if fraction[decimals:].strip("0") or decimals < len(fraction) == 3:
        raise ValueError(f"{text!r} has more than {decimals} decimals, and nothing is rounded")
    return str(int(re.sub(r"\D", "", match[1]) + fraction[:decimals].ljust(decimals, "0")))
