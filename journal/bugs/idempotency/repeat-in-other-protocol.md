# A keyed script that is repeated in the other RESP version gets `DUPLICATE`

Found by a model-labelled tester of the gateway, from reading.

**How it showed.** `APPLY ID key EVAL ...` over RESP2, and then over RESP3, got "the idempotency key belongs to a different command".

**Cause.** The encoded reply is stored in a field whose name has the protocol, and the repeat read only its own.

**Fix.** It reads both fields, and converts the other reply. The parser of replies now checks its input, since an import can store any bytes there.

**Cost.** A reply of RESP2 has no maps or doubles, so a repeat in RESP3 gets arrays and strings for them.

**Test.** `test_repeat_in_the_other_protocol_gets_the_first_reply` in `tests/gateway/test_scripts.py`.
