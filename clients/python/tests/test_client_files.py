"""Files of payments, as banks and spreadsheets save them."""

import json
import tomllib
from pathlib import Path

import pytest
from stepwise_client import calls, read_payments

pytestmark = pytest.mark.offline

CASES = tomllib.loads(Path(__file__).with_name("payment_files.toml").read_text("utf-8"))


def read(folder, text, encoding="utf-8", **options):
    (folder / "file").write_bytes(text.encode(encoding))
    return read_payments(folder / "file", 2, **options)


def test_a_file_gives_the_same_calls_however_it_was_saved(tmp_path):
    expected = [calls.transfer("Zoë", "007", 123450), calls.transfer("Zoë", "c", 700)]
    assert read(tmp_path, 'from,to,amount\nZoë,007,"1,234.5"\nZoë,c,7.00') == expected
    saved = "May;;;\r\n\r\nName;IBAN;Amount;From\r\nZ;007;1.234,50;Zoë\r\n;;;\r\nY;c;7;Zoë\r\n"
    assert (
        read(tmp_path, saved, "utf-16", decimal_comma=True, columns={"to": "IBAN"}, ignore=["Name"])
        == expected
    )


@pytest.mark.parametrize(
    "row", ['a,b,"12,50"\n', "a,b,12,50\n", "a,b,0.125\n", "a,b,-5\n", "a,1.2E+11,5\n", "Total,,5\n", "a,b,5"]
)
def test_a_doubtful_line_is_named(tmp_path, row):
    with pytest.raises(ValueError, match="line 3"):
        read(tmp_path, f"from,to,amount\na,b,1\n{row}")


@pytest.mark.parametrize("case", CASES.values(), ids=CASES)
def test_each_file_is_paid_as_it_was_meant_or_refused(tmp_path, case):
    (file := tmp_path / "file").write_bytes(case["text"].encode())

    def paid():
        options = {"ignore": case.get("ignore", ()), "expect_total": case.get("total")}
        texts = read_payments(file, case.get("decimals", 2), **options)
        return [list(json.loads(text)["transfer"].values()) for text in texts]

    if "finishes" in case:
        texts = read_payments(file, 2).verbatim()
        assert [list(json.loads(text)["transfer"].values()) for text in texts] == case["finishes"]
    if "refused" in case:
        with pytest.raises(ValueError, match=case["refused"]):
            paid()
    else:
        assert paid() == case["pays"]
