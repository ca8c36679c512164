import asyncio

import pytest
import tandemkv
from tandemkv import AsyncClient, Client, Request

MEBIBYTE = 1 << 20


@pytest.fixture
def session(config_path):
    with Client(config_path, default_timeout=20) as client:
        yield client.open_session()


def test_repeat_from_another_client_gets_the_first_results(config_path, session):
    request = (Request().increment_field("buyer", "coins", -3).increment_field("shop", "coins", 3)
               .append_element("buyer", "log", "axe", 5).get_record("buyer")
               .set_expiry("buyer", 1000).set_idempotency_key(b"order\0\xff", 1000))

    async def repeat_request():
        async with AsyncClient(config_path, default_timeout=20) as client:
            return await client.open_session().execute_request(request)

    first = session.execute_request(request)
    session.execute_request(Request().delete_record("buyer"))
    repeat = asyncio.run(repeat_request())
    assert (first.is_repeat, repeat.is_repeat) == (False, True)
    assert repeat.results == first.results
    assert repeat.results[3].fields == {b"coins": b"-3", b"log": [b"axe"]}
    with pytest.raises(tandemkv.DuplicateError, match="different operations"):
        session.execute_request(request.get_record("shop"))
    assert session.execute_request(Request().get_field("shop", "coins")).results[0].value == b"3"


# The tags put the key on the shard of the large value, and on others.
@pytest.mark.parametrize("tag", ["{save}", "{0}", "{1}"])
def test_large_results_are_stored_or_refused_without_effect(session, tag):
    def take_value(name):
        return session.execute_request(
            Request().get_field("save", "data").delete_field("save", "data")
            .set_idempotency_key(tag + name)).results[0].value

    session.execute_request(Request().set_field("save", "data", b"x" * (3 * MEBIBYTE)))
    assert len(take_value("fits")) == len(take_value("fits")) == 3 * MEBIBYTE
    session.execute_request(Request().set_field("save", "data", b"y" * (7 * MEBIBYTE)))
    assert len(take_value("fits")) == 3 * MEBIBYTE
    for is_repeat in (False, True):
        with pytest.raises(tandemkv.InvalidArgumentError, match="limit with an idem") as error:
            take_value("exceeds")
        assert error.value.is_repeat == is_repeat
    size = session.execute_request(Request().get_size("save", "data")).results[0].get_integer()
    assert size == 7 * MEBIBYTE


@pytest.mark.parametrize("tag", ["{source}", "{0}", "{1}"])
def test_results_of_other_shards_do_not_count_toward_request_size(session, tag):
    session.execute_request(Request().set_field("source", "data", b"x" * (3 * MEBIBYTE)))
    request = (Request().set_field(tag, "first", bytes(8 * MEBIBYTE))
               .set_field(tag, "second", bytes(7 * MEBIBYTE)).get_field("source", "data")
               .set_idempotency_key(tag + "large"))
    for is_repeat in (False, True):
        reply = session.execute_request(request)
        assert (reply.is_repeat, len(reply.results[2].value)) == (is_repeat, 3 * MEBIBYTE)


@pytest.mark.parametrize("invalid_request, expected_message", [
    (Request().set_idempotency_key(""), "has 0 bytes"),
    (Request().set_idempotency_key("k" * 257), "has 257 bytes"),
    (Request("causal").set_idempotency_key("k"), "requires strong"),
    (Request().delete_record("idempotency:v2:k"), "is reserved"),
    (Request().add_operation(15, "k"), "is internal"),
    (Request().add_operation(24, "k"), "is reserved"),
])
def test_refuses_invalid_request(session, invalid_request, expected_message):
    with pytest.raises(tandemkv.InvalidArgumentError, match=expected_message):
        session.execute_request(invalid_request.set_field("unused", "field", 1))


@pytest.mark.parametrize("has_key", [False, True])
@pytest.mark.parametrize("decider", ["", "first", "second"])
def test_transaction_reports_its_first_failed_operation(session, has_key, decider):
    # Some of these keys are on other shards than the first two.
    for index in range(8):
        request = (Request(decider=decider).get_record("first").require_record("second")
                   .require_record(f"absent:{index}"))
        if has_key:
            request.set_idempotency_key(f"first-failure:{decider}:{index}")
        for is_repeat in (False, has_key):
            with pytest.raises(tandemkv.ConditionFailedError) as error:
                session.execute_request(request)
            assert (error.value.failed_operation_index, error.value.is_repeat) == (1, is_repeat)


def test_repeat_has_all_results_after_replacement_of_large_record(session):
    for first_index in (0, 2500):
        request = Request()
        for index in range(first_index, first_index + 2500):
            request.set_field("{season}:board", f"player:{index}", 1)
        session.execute_request(request)
    request = Request().delete_record("{season}:board").set_field("{season}:board", "season", 2)
    for index in range(4):
        request.increment_field(f"winner:{index}", "coins", 100)
    request.set_idempotency_key("{season}:reset")
    first, repeat = [session.execute_request(request) for _ in range(2)]
    assert (repeat.is_repeat, repeat.results) == (True, first.results)
