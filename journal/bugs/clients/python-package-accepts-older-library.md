# The Python package accepts the library of an earlier release

Found by a model-labelled review.

**How it showed.** With the library of 0.3.0 in `TANDEMKV_LIBRARY`, the package printed an `AttributeError` at the exit, and did not wait for causal writes.

**Cause.** It looked up `tandemkv_close_client_at_exit` only then.

**Fix.** The import binds every function, and raises an `ImportError` that names the library and the missing one. It has no other cost.

**Test.** `test_import_names_a_library_that_lacks_a_function` in `tests/client/bindings/test_exit.py`.
