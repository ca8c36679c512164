"""Makes the helpers of the tests of gateways and identities importable."""

import sys

from cluster_fixtures import SOURCE_DIRECTORY

sys.path[:0] = [str(SOURCE_DIRECTORY / path) for path in ("tests/gateway", "tests/identity")]
