#!/usr/bin/env python3
"""A load whose exact state follows from one version per account, for clients of any release.

An account has two records, mostly on different shards. One strong request advances both from
version N - 1 to N, with operations that depend only on the account and N. It requires version
N - 1, so a late or repeated request has no effect.

As a program: versioned_load.py CONFIG VERSION_FILE FIRST_ACCOUNT END_ACCOUNT [collections]
It imports tandemkv from PYTHONPATH, runs until SIGTERM, and exits with 1 after a wrong answer.
"""

import collections
import mmap
import os
import random
import signal
import sys
import threading
import time

RESET_PERIOD = 25  # Every so many versions, the request first deletes both records.
THREAD_COUNT = 6
VALUE_SIZES = (0, 10, 10, 100, 100, 100, 3000, 3000, 9000, 20000, 70000, 200000)


def open_versions(path, account_count=0):
    """Returns the acknowledged version of each account, in memory that processes share."""
    with open(path, "a+b") as file:
        if account_count:
            file.truncate(8 * account_count)
        return memoryview(mmap.mmap(file.fileno(), 0)).cast("q")


def get_keys(account):
    return [f"player:{account}", f"bank:{account}" if account % 4 else f"{{player:{account}}}:bank"]


def list_operations(account, version, has_collections):
    """Returns tuples of a method name of Request and its arguments."""
    generator = random.Random(account * 1000003 + version)
    operations = []
    for key in get_keys(account):
        if version % RESET_PERIOD == 0:
            operations += [("delete_record", key), ("set_field", key, "version", b"%d" % version)]
        else:
            operations.append(("increment_field", key, "version", 1))
        value = generator.randbytes(generator.choice(VALUE_SIZES))
        operations += [
            ("set_field", key, f"save:{generator.randrange(6)}",
             value if generator.random() < 0.7 else value[:10] * (len(value) // 10)),
            ("delete_field", key, f"save:{generator.randrange(12)}"),
            ("append_element", key, "chat", b"line %d" % version, 5)]
        if has_collections:
            operations += [
                (generator.choice(("add_member", "add_member", "remove_member")), key, "friends",
                 b"friend %d" % generator.randrange(8)),
                ("set_score", key, "scores", b"member %d" % generator.randrange(8), version / 4),
                ("push_back", key, "mail", b"mail %d" % version, 4)]
    return operations


def compute_records(account, version, has_collections=False):
    """Returns {key: {field: bytes, list, set or dict}} at version."""
    records = collections.defaultdict(dict)
    for step in range(max(1, version - version % RESET_PERIOD), version + 1):
        for name, key, *arguments in list_operations(account, step, has_collections):
            record = records[key]
            field = arguments[0].encode() if arguments else None
            if name == "set_field":
                record[field] = arguments[1]
            elif name == "increment_field":
                record[field] = b"%d" % step
            elif name == "delete_field":
                record.pop(field, None)
            elif name in ("append_element", "push_back"):
                record[field] = [*record.get(field, []), arguments[1]][-arguments[2]:]
            elif name == "add_member":
                record.setdefault(field, set()).add(arguments[1])
            elif name == "remove_member":
                record.get(field, set()).discard(arguments[1])
                if not record.get(field):
                    record.pop(field, None)
            elif name == "set_score":
                record.setdefault(field, {})[arguments[1]] = arguments[2]
    return {key: records[key] for key in get_keys(account)}


def read_records(session, account, has_collections=False):
    """Reads both records in one strong request, in the form of compute_records."""
    from tandemkv import Request
    request = Request()
    for key in get_keys(account):
        request.get_record(key)
        if has_collections:
            request.get_range(key, "friends").get_range(key, "scores")
    results = iter(session.execute_request(request).results)
    records = {}
    for key in get_keys(account):
        record = records[key] = dict(next(results).fields)
        if has_collections and (items := next(results).items):
            record[b"friends"] = {item.value for item in items}
        if has_collections and (items := next(results).items):
            record[b"scores"] = {item.value: item.score for item in items}
    return records


def get_version(account, records):
    return int(records[get_keys(account)[0]].get(b"version", 0))


def describe_violation(account, records, min_version, max_version, has_collections=False):
    """Returns None if records are exactly those of a version within the bounds."""
    version = get_version(account, records)
    if not min_version <= version <= max_version:
        return f"account {account} has version {version}; expected {min_version} to {max_version}"
    for key, expected in compute_records(account, version, has_collections).items():
        if fields := [field for field in {*expected, *records[key]}
                      if expected.get(field) != records[key].get(field)]:
            return (f"key {key} differs from version {version} in {fields}, and has version "
                    f"{records[key].get(b'version')}")
    return None


def run_writer(client, versions, accounts, has_collections, stop_event, counts):
    from tandemkv import ConditionFailedError, Request, TandemKVError
    session = client.open_session()
    while not stop_event.is_set():
        account = random.choice(accounts)
        version, key = versions[account], get_keys(account)[0]
        request = Request()
        if version:
            request.require_equal(key, "version", version)
        else:
            request.require_absent(key, "version")
        for name, *arguments in list_operations(account, version + 1, has_collections):
            getattr(request, name)(*arguments)
        if random.random() < 0.2 and hasattr(request, "set_idempotency_key"):  # Not in 0.1.0.
            request.set_idempotency_key(f"order:{random.getrandbits(64)}")
        try:
            session.execute_request(Request("causal").set_field(f"note:{account}", "version",
                                                                version + 1))
            try:
                session.execute_request(request)
                versions[account] = min_version = version + 1
                counts["acknowledged"] += 1
                if random.random() < 0.8:
                    continue
            except ConditionFailedError:  # An earlier attempt has taken effect.
                min_version = version + 1
            records = read_records(session, account, has_collections)
            if violation := describe_violation(account, records, min_version, min_version,
                                               has_collections):
                print("VIOLATION", violation, flush=True)
                os._exit(1)
            versions[account] = min_version
        except TandemKVError as error:
            counts[type(error).__name__] += 1
            session = client.open_session()
            time.sleep(0.05)


def main():
    from tandemkv import Client
    config, version_path, first_account, end_account, *modes = sys.argv[1:]
    stop_event, counts = threading.Event(), collections.Counter()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    threading.excepthook = lambda arguments: (sys.__excepthook__(*arguments[:3]), os._exit(2))
    versions = open_versions(version_path)
    with Client(config, default_timeout=10) as client:
        threads = [threading.Thread(target=run_writer, args=(
            client, versions, range(int(first_account) + index, int(end_account), THREAD_COUNT),
            "collections" in modes, stop_event, counts)) for index in range(THREAD_COUNT)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    print("load:", dict(counts), flush=True)


if __name__ == "__main__":
    main()
