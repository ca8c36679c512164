"""A load that runs with the Python package and the library of any release.

Usage: account_load.py CONFIG PLAYER_KEY,BANK_KEY...
One thread for each pair of keys runs rounds until the standard input ends. After each round it
prints the pair and its number of rounds. The first error ends the process with exit status 1.
"""

import os
import sys
import threading
import traceback

import tandemkv

CENTURY_SECONDS = 100 * 365 * 86400


def make_trade(player_key, bank_key, round_number):
    """Every second trade has an idempotency key, which is on the shard of player_key."""
    request = (tandemkv.Request().increment_field(player_key, "coins", 1)
               .append_element(player_key, "trades", str(round_number), 8)
               .increment_field(bank_key, "coins", -1))
    if round_number % 2 == 0 and hasattr(request, "set_idempotency_key"):  # 0.1.0 lacks it.
        request.set_idempotency_key(f"{{{player_key}}}:{round_number}", CENTURY_SECONDS)
    return request


def run_rounds(session, account, stop_event):
    player_key, bank_key = account.split(",")
    round_number = 0
    while not stop_event.is_set():
        round_number += 1
        for request in (tandemkv.Request("causal").increment_field(player_key, "steps", 1),
                        make_trade(player_key, bank_key, round_number),
                        tandemkv.Request().increment_field(bank_key, "visits", 1),
                        tandemkv.Request().get_field(player_key, "steps")):
            value = session.execute_request(request).results[0].get_integer()
            assert value == round_number, f"{account}: value={value}, round_number={round_number}"
        os.write(sys.stdout.fileno(), f"{account} {round_number}\n".encode())


def exit_after_error(arguments):
    traceback.print_exception(arguments.exc_value)
    os._exit(1)


def main():
    config_path, *accounts = sys.argv[1:]
    stop_event = threading.Event()
    threading.excepthook = exit_after_error
    with tandemkv.Client(config_path, default_timeout=20) as client:
        threads = [threading.Thread(target=run_rounds,
                                    args=(client.open_session(), account, stop_event))
                   for account in accounts]
        for thread in threads:
            thread.start()
        sys.stdin.read()
        stop_event.set()
        for thread in threads:
            thread.join()


if __name__ == "__main__":
    main()
