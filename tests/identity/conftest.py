"""Makes the checkout's Python package and the gateway's test helpers importable."""

import os
import pathlib
import sys

from cluster_fixtures import BIN_DIRECTORY

SOURCE_DIRECTORY = pathlib.Path(__file__).parents[2]
os.environ["TANDEMKV_LIBRARY"] = str(BIN_DIRECTORY.parent / "lib" / "libtandemkv.so")
sys.path[:0] = [str(SOURCE_DIRECTORY / path) for path in ("clients/python", "tests/gateway")]
