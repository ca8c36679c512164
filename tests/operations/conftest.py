import sys

from cluster_fixtures import SOURCE_DIRECTORY

sys.path += [str(SOURCE_DIRECTORY / "tests" / name) for name in
             ("gateway", "identity", "upgrade")]
