# No alert fires for a client whose cluster was replaced

Found by a model-labelled review.

**Cause.** Every request of such a client gets `invalid_argument`, which `ClientRequestsFail` did not count.

**Fix.** The alert also fires if most requests get that error. Counting every one would page for an application's occasional wrong type.

**Test.** The last case of `tests/operations/alert_tests.yml`.
