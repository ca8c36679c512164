import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "scripts" / "check_includes.py"


@pytest.mark.parametrize("includes, expected_error", [
    ({"high/a.h": "low/b.h", "high/a.cc": "high/a.h", "low/b.h": "tandemkv/status.h"}, ""),
    ({"low/b.h": "high/a.h"}, "src/low/b.h includes high/a.h"),
    ({"low/a.h": "low/b.h", "low/b.cc": "low/a.h"}, "include cycle"),
    ({"store/tables/catalog_log.cc": "migration/old.h", "migration/old.h": "low/b.h"}, ""),
    ({"high/a.cc": "migration/old.h"}, "src/high/a.cc includes migration/old.h"),
])
def test_reports_upward_includes_and_cycles(tmp_path, includes, expected_error):
    (tmp_path / "CMakeLists.txt").write_text("src/low src/store src/migration src/high")
    for name, header in includes.items():
        path = tmp_path / "src" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f'#include "{header}"\n')
    result = subprocess.run([sys.executable, SCRIPT, tmp_path], capture_output=True, text=True)
    assert result.returncode == (1 if expected_error else 0)
    assert expected_error in result.stderr
