# A founder that moves before its upgrade does not start

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/founder_moved_before_its_upgrade.py` shows it.

**How it showed.** A founder without a `host` key was down while the others were upgraded, and returned at another address. It exited, since "the ids, zones or hosts of the founding nodes differ".

**Cause.** A directory of 0.2.0 has no founder hosts (src/node/node.cc:71), and only a node without a cluster map asks its peers for them (src/server/server.cc:183).

Open.
