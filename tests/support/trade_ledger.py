"""Keyed trades and chains of causal writes, and the audit of an export of any cut of them."""

import contextlib
import itertools
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tandemkv
from tandemkv import Request

ACCOUNTS = [f"ledger:account:{number}" for number in range(24)]
LINKS = [f"ledger:link:{number}" for number in range(8)]
MARKET = "ledger:market"
KEY_PREFIX = "idempotency:v2:ledger:"
INITIAL_COINS = 10**6
# Of a cut's entries, which exceeds the true time by the uncertainty of the nodes' clocks.
MAX_TIME_ERROR_SECONDS = 1


class TradeLedger:
    def __init__(self, config_path, trader_count=4, pause_seconds=0.004):
        self.client = tandemkv.Client(config_path, default_timeout=5)
        self.trader_count, self.pause_seconds = trader_count, pause_seconds
        # By name: the start time, the end time, and True if it was applied, or None if unknown.
        self.trades = {}
        self.requests = {}  # By name.
        self.is_stopped = threading.Event()
        request = Request()
        for account in ACCOUNTS:
            request.set_integer(account, "coins", INITIAL_COINS)
            request.set_field(account, f"item:{account}", "1")
        self.client.open_session().execute_request(request)

    @contextlib.contextmanager
    def run_sessions(self):
        with self.client, ThreadPoolExecutor(self.trader_count + 1) as pool:
            futures = [pool.submit(self.run_trades, index) for index in range(self.trader_count)]
            futures.append(pool.submit(self.run_chain))
            try:
                yield self
            finally:
                self.is_stopped.set()
                for future in futures:
                    future.result()

    def run_trades(self, trader_index):
        """Each trader moves its own items. Some trades name a wrong owner, and fail."""
        generator, session = random.Random(trader_index), self.client.open_session()
        owners = {f"item:{name}": name for name in ACCOUNTS[trader_index::self.trader_count]}
        for number in itertools.count():
            if self.is_stopped.wait(self.pause_seconds):
                return
            name, item = f"{trader_index}:{number}", generator.choice(list(owners))
            seller = owners[item] if generator.random() < 0.9 else generator.choice(ACCOUNTS)
            buyer = generator.choice([account for account in ACCOUNTS if account != seller])
            request = (Request().set_idempotency_key(f"ledger:{name}")
                       .require_exists(seller, item).delete_field(seller, item)
                       .set_field(buyer, item, "1").increment_field(buyer, "coins", -11)
                       .increment_field(seller, "coins", 10).add_to_field(MARKET, "coins", 1)
                       .set_field(seller, f"sold:{name}", "1")
                       .set_field(buyer, f"bought:{name}", "1"))
            start_time, self.requests[name] = time.time(), request
            is_applied = self.execute_until_decided(session, request)
            self.trades[name] = (start_time, time.time(), is_applied)
            owners[item] = buyer if is_applied else owners[item]

    def execute_until_decided(self, session, request):
        while True:
            try:
                session.execute_request(request)
                return True
            except tandemkv.ConditionFailedError:
                return False
            except tandemkv.TandemKVError:
                if self.is_stopped.wait(0.05):
                    return None

    def run_chain(self):
        """Writes ascending numbers to the links in turn. Each follows the last one causally."""
        session, number = self.client.open_session(), 0
        while not self.is_stopped.wait(self.pause_seconds / 4):
            try:
                session.execute_request(
                    Request("causal").set_field(LINKS[number % len(LINKS)], str(number), "1"))
                number += 1
            except tandemkv.TandemKVError:
                # A failover loses only the writes after the last one that went to another shard.
                number = max(0, number - len(LINKS))
                time.sleep(0.02)

    def check_export(self, text, earliest_time, latest_time):
        """text has the ledger's records and keys at a cut between those times."""
        records = {record["key"]: record["fields"] for record in map(json.loads, text.splitlines())}
        accounts = [records[account] for account in ACCOUNTS]
        fees = int(records.get(MARKET, {}).get("coins", 0))
        assert sum(int(fields["coins"]) for fields in accounts) + fees == \
            INITIAL_COINS * len(ACCOUNTS), "coins are not conserved"

        def list_names(prefix):
            return sorted(name.removeprefix(prefix) for fields in accounts for name in fields
                          if name.startswith(prefix))

        assert list_names("item:") == sorted(ACCOUNTS), "an item has no owner, or several"
        keys = {key.removeprefix(KEY_PREFIX) for key in records if key.startswith(KEY_PREFIX)}
        sold_names = set(list_names("sold:"))
        applied_names = sorted(name for name in keys if self.trades[name][2] or
                               (self.trades[name][2] is None and name in sold_names))
        assert list_names("sold:") == list_names("bought:") == applied_names, \
            "the keys and the effects of the trades differ"
        assert fees == len(applied_names), "the fees and the keys differ"
        for name, (start_time, end_time, is_applied) in self.trades.items():
            if start_time > latest_time:
                assert name not in keys, f"trade {name} started after the cut"
            if is_applied and end_time < earliest_time - MAX_TIME_ERROR_SECONDS:
                assert name in keys, f"trade {name} was acknowledged before the cut"
        numbers = sorted(int(name) for link in LINKS for name in records.get(link, {}))
        assert numbers == list(range(len(numbers))), "a causal write lacks its predecessor"
        return len(applied_names)
