import sys

from cluster_fixtures import SOURCE_DIRECTORY

sys.path.append(str(SOURCE_DIRECTORY / "tests" / "gateway"))
