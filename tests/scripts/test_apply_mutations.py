"""Tests simulator/apply_mutations.py on a source tree of one file."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = Path(__file__).resolve().parents[2] / "simulator/apply_mutations.py"
SOURCE = """\
int count(int limit) {
  int total = 1;  // total += 10;
  total += 10;
  return limit >
      2 ? total + limit : limit;
}
"""


def apply_mutations(root: Path, *entries: dict[str, str]) -> subprocess.CompletedProcess[str]:
    for directory in ("src", "simulator/mutations"):
        (root / directory).mkdir(parents=True, exist_ok=True)
    (root / "src/rule.h").write_text(SOURCE)
    (root / "simulator/mutations/rule.toml").write_text("".join(
        "[[mutation]]\n" + "".join(f"{key} = {json.dumps(value)}\n"
                                   for key, value in {"file": "rule.h", **entry}.items())
        for entry in entries))
    return subprocess.run(
        [sys.executable, SCRIPT, "--root-directory", root, "--output-directory", root / "copy"],
        capture_output=True, text=True, check=False)


def test_one_program_selects_each_mutation_at_run_time(tmp_path: Path) -> None:
    assert apply_mutations(
        tmp_path,
        {"name": "statement", "snippet": "total += 10;", "replacement": ""},
        {"name": "wrapped", "snippet": "limit > 2", "replacement": "false"},
        {"name": "outer", "snippet": "total + limit", "replacement": "7"},
        {"name": "inner", "prefix": "total +", "snippet": "limit", "replacement": "20"},
    ).returncode == 0
    (tmp_path / "simulator/mutation_switch.h").write_text(
        "#include <cstring>\nconst char* enabled_name;\n"
        "#define IS_MUTATED(name) (std::strcmp(name, enabled_name) == 0)\n")
    (tmp_path / "main.cc").write_text(
        '#include "copy/rule.h"\n'
        "int main(int, char** argv) { enabled_name = argv[1]; return count(3); }\n")
    subprocess.run(["c++", "-I.", "main.cc", "-o", "main"], cwd=tmp_path, check=True)

    expected = {"none": 14, "statement": 4, "wrapped": 3, "outer": 7, "inner": 31}
    assert {name: subprocess.run([tmp_path / "main", name], check=False).returncode
            for name in expected} == expected


@pytest.mark.parametrize("entry, expected_message", [
    ({"snippet": "limit > 3"}, "mutation broken: src/rule.h has 0 matches"),
    ({"snippet": "tota"}, "mutation broken: src/rule.h has 0 matches"),
    ({"snippet": "total"}, "mutation broken: src/rule.h has 3 matches"),
    ({"snippet": "2 ? total"}, "mutation broken: the snippet partly overlaps that of valid"),
    ({"snippet": ""}, "mutation broken: the snippet is empty"),
    ({"snippet": "1", "file": "moved.h"}, "mutation broken: src/moved.h does not exist"),
    ({"snipet": "1"}, "snipet"),
])
def test_rejects_invalid_entry(tmp_path: Path, entry: dict[str, str],
                               expected_message: str) -> None:
    result = apply_mutations(tmp_path,
                             {"name": "valid", "snippet": "limit > 2", "replacement": "true"},
                             {"name": "broken", "replacement": "0", **entry})
    assert result.returncode == 1
    assert expected_message in result.stderr


def test_does_not_rewrite_unchanged_copy(tmp_path: Path) -> None:
    apply_mutations(tmp_path)
    modification_time = (tmp_path / "copy/rule.h").stat().st_mtime_ns
    apply_mutations(tmp_path)
    assert (tmp_path / "copy/rule.h").stat().st_mtime_ns == modification_time
