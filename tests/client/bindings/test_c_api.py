import os
import pathlib
import re
import subprocess

import tandemkv
from tandemkv.errors import ERROR_CLASSES

INCLUDE_DIRECTORY = pathlib.Path(__file__).parents[3] / "include" / "tandemkv"


def read_enumeration(header, name):
    """Returns the values by name, in lower case and without underscores or the C prefix."""
    body = re.search(rf"enum (?:class )?{name}\b.*?}};", (INCLUDE_DIRECTORY / header).read_text(),
                     re.DOTALL).group()
    return {normalize_name(name): int(value)
            for name, value in re.findall(r" (?:TANDEMKV_(?:TYPE_)?)?(\w+) = (\d+)", body)}


def normalize_name(name):
    return name.replace("_", "").lower()


def test_constants_agree_in_all_languages():
    kinds = read_enumeration("operation.h", "OperationKind")
    del kinds["requireunclaimed"], kinds["storeoutcome"]  # Only the client library sends these.
    del kinds["getversion"], kinds["requireversion"], kinds["preview"]  # Only the gateway does.
    del kinds["pushelements"]  # Likewise.
    del kinds["getkeyprefixversion"], kinds["requirekeyprefixversion"]  # Only commands do.
    assert read_enumeration("tandemkv.h", "TandemkvOperationKind") == kinds
    assert {normalize_name(kind.name): kind for kind in tandemkv.OperationKind} == kinds
    for name in ("FieldType", "Direction"):
        values = read_enumeration("range.h", name)
        assert values and read_enumeration("tandemkv.h", f"Tandemkv{name}") == values
    codes = read_enumeration("status.h", "ErrorCode")
    assert read_enumeration("tandemkv.h", "TandemkvErrorCode") == codes
    for name, code in codes.items():
        assert code == 0 or name in normalize_name(ERROR_CLASSES[code].__name__)


def test_c_program_makes_a_trade(config_path):
    program = pathlib.Path(os.environ["TANDEMKV_BIN_DIRECTORY"]).parent / "test_bin" / "c_trade"
    assert subprocess.check_output([program, config_path], text=True).splitlines() == [
        "request 0: code 0", "request 1: code 0", "request 2: code 1", "coins=50", "item:7=axe"]


def test_c_program_applies_a_payment_once(config_path):
    program = pathlib.Path(os.environ["TANDEMKV_BIN_DIRECTORY"]).parent / "test_bin" / "c_payment"
    assert subprocess.check_output([program, config_path], text=True).splitlines() == [
        "code=0 is_repeat=0 coins=500", "code=0 is_repeat=1 coins=500",
        "code=10 is_repeat=0 coins="]
