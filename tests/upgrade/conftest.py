"""Makes the helpers of the tests of gateways and identities importable, and builds the
previous release."""

import subprocess
import sys

import pytest
from cluster_fixtures import SOURCE_DIRECTORY

sys.path[:0] = [str(SOURCE_DIRECTORY / path) for path in ("tests/gateway", "tests/identity")]


@pytest.fixture
def build_previous_release():
    from previous_release import PREVIOUS_RELEASE, RELEASE_DIRECTORY  # It needs that sys.path.
    subprocess.run([SOURCE_DIRECTORY / "scripts/build-release", PREVIOUS_RELEASE,
                    RELEASE_DIRECTORY], check=True)
