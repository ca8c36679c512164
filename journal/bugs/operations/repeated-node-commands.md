# Three commands gave a misleading result

Found by a model-labelled tester of membership changes.

| Symptom | Cause | Fix |
|---|---|---|
| `node remove` and `node replace` failed when repeated after their end | Their first step drains a node that is no longer in the map | They skip a node that is in the file but not in the map, if its successor is there. A mistyped id stays an error |
| `node add` of a drained node succeeded and moved nothing | The drain stayed | It fails, and names `node undrain` |
| `configure` wrote a file in which nodes and metrics share ports | No check | It refuses overlapping ranges |

**Cost.** None.

**Tests.** The last three of `tests/identity/test_configuration_changes.py`.
