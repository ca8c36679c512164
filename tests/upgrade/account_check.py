"""Checks the records that account_load.py has written."""

from account_load import make_trade
from tandemkv import Request


def check_account(session, account, min_rounds, max_rounds, has_keyed_trades=True):
    """The first min_rounds rounds are whole, and nothing of a round after max_rounds exists."""
    player_key, bank_key = account.split(",")
    player, bank = (result.fields for result in session.execute_request(
        Request().get_record(player_key).get_record(bank_key)).results)
    coins = int(player[b"coins"])
    assert min_rounds <= int(bank[b"visits"]) <= coins <= int(player[b"steps"]) <= max_rounds
    assert int(bank[b"coins"]) == -coins
    assert player[b"trades"] == [b"%d" % number for number in range(1, coins + 1)][-8:]
    if has_keyed_trades:
        round_number = coins - coins % 2
        reply = session.execute_request(make_trade(player_key, bank_key, round_number))
        assert reply.is_repeat and reply.results[0].get_integer() == round_number
