import json
import shutil
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_checks_a_file_again_after_a_change_of_its_header(tmp_path):
    shutil.copy(ROOT / ".clang-tidy", tmp_path)
    source_path = tmp_path / "src/example.cc"
    source_path.parent.mkdir()
    source_path.write_text('#include "example.h"\n')
    (tmp_path / "compile_commands.json").write_text(json.dumps([
        {"directory": str(tmp_path), "file": str(source_path),
         "command": f"c++ -o example.o -c {source_path}"}]))

    def check_header(text):
        source_path.with_suffix(".h").write_text(text)
        result = subprocess.run(
            [ROOT / "scripts/run_clang_tidy.py", ".", source_path, "--cache-directory", "cache"],
            cwd=tmp_path, capture_output=True, text=True)
        return result.returncode, result.stdout.splitlines()[-1].removeprefix("clang-tidy: ")

    assert check_header("int getCount();  // NOLINT\n") == (0, "passed=1 failed=0 unchanged=0")
    assert check_header("int getCount();  // NOLINT\n") == (0, "passed=0 failed=0 unchanged=1")
    assert check_header("int getCount();\n") == (1, "passed=0 failed=1 unchanged=0")
    assert check_header("int getCount();\n") == (1, "passed=0 failed=1 unchanged=0")
