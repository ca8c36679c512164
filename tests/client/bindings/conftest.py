"""Makes the checkout's package importable, with the library of this build."""

import os
import pathlib
import sys

import pytest

BUILD_DIRECTORY = pathlib.Path(os.environ["TANDEMKV_BIN_DIRECTORY"]).parent
os.environ["TANDEMKV_LIBRARY"] = str(BUILD_DIRECTORY / "lib" / "libtandemkv.so")
sys.path.insert(0, str(pathlib.Path(__file__).parents[3] / "clients" / "python"))


@pytest.fixture(scope="module")
def config_path(make_cluster):
    return make_cluster("--nodes", "3", "--shards", "8").config_path
