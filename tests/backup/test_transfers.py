"""Backups in parts, export, import, the rollback of keys, and deletion by prefix."""

import concurrent.futures
import json
import subprocess
import threading
import time

import pytest
import tandemkv
from tandemkv import Request

from cluster_fixtures import BIN_DIRECTORY, SOURCE_DIRECTORY, run_cluster

BINARY_KEY = b"binary\x00\xff\n"
KEYS = [BINARY_KEY, *(f"player:{index}" for index in range(100))]


def run_command(cluster, *arguments, input_bytes=b""):
    return subprocess.run([BIN_DIRECTORY / "tandemkv", *arguments], input=input_bytes,
                          env={**cluster.environment, "TANDEMKV_CONFIG": str(cluster.config_path)},
                          capture_output=True, timeout=120, check=False)


def get_output(cluster, *arguments, **options):
    result = run_command(cluster, *arguments, **options)
    assert result.returncode == 0, result.stderr
    return result.stdout


def get_error(cluster, *arguments, **options):
    result = run_command(cluster, *arguments, **options)
    assert result.returncode > 0
    return result.stderr.decode()


def execute_request(cluster, request):
    with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
        return client.open_session().execute_request(request).results


def read_records(cluster, keys):
    request = Request()
    for key in keys:
        request.get_record(key).get_expiry(key)
    return execute_request(cluster, request)


def export_lines(cluster, *arguments):
    return sorted(get_output(cluster, "export", *arguments).splitlines())


@pytest.fixture(scope="module")
def source(make_cluster):
    cluster = make_cluster("--nodes=3", "--shards=7")
    request = Request().set_field(BINARY_KEY, b"\x80", bytes(range(256)))
    for key in KEYS:
        request.set_field(key, "coins", 100).set_field(key, "", "")
        for index in range(4):
            request.append_element(key, "mail", f"é{index}", 3)
    execute_request(cluster, request.set_expiry(BINARY_KEY, 3600))
    return cluster


@pytest.fixture
def target():
    with run_cluster("--nodes=1", "--shards=3") as cluster:
        yield cluster


def test_parts_form_one_backup_that_is_complete_only_with_all(source, target, tmp_path):
    paths = [tmp_path / f"part-{number}" for number in (1, 2, 3)]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        early_part = pool.submit(get_output, source, "backup", paths[1], "--part=2/3", "--name=a")
        get_output(source, "backup", paths[0], "--part=1/3", "--name=a")
        assert b"in part 2 of 3" in early_part.result()
    expected = read_records(source, KEYS)
    later_write = Request()
    for key in KEYS:
        later_write.increment_field(key, "coins", 1)
    execute_request(source, later_write)
    paths[2].write_bytes(get_output(source, "backup", "-", "--part=3/3", "--name=a"))

    assert "has used the name" in get_error(source, "backup", "-", "--part=1/3", "--name=a")
    assert "released shard" in get_error(source, "backup", "-", "--part=2/3", "--name=a")
    get_output(source, "backup", tmp_path / "other", "--part=1/3", "--name=b")
    for command in ("verify-backup", "restore"):
        assert "lack part 2 of 3" in get_error(target, command, paths[0], paths[2])
        assert "different backups" in get_error(target, command, tmp_path / "other", *paths[1:])
    assert b"Verified 101 records" in get_output(source, "verify-backup", *paths)
    for path in paths:
        assert b"needs the other parts" in get_output(target, "restore", path, "--partial")
    assert "not empty" in get_error(target, "restore", paths[0], "--partial")
    assert read_records(target, KEYS) == expected


def test_partial_restore_finds_its_key_behind_those_of_other_parts(tmp_path):
    paths = [tmp_path / f"part-{number}" for number in (1, 2)]
    with run_cluster("--nodes=1", "--shards=2") as source:
        request = Request()
        for index in range(4000):
            request.set_field(f"player:{index:04}", "coins", 100)
        execute_request(source, request)
        for number, path in enumerate(paths, 1):
            get_output(source, "backup", path, "--name=a", f"--part={number}/2")
    with run_cluster("--nodes=1", "--shards=1") as target:
        get_output(target, "restore", paths[0], "--partial")
        loaded_keys = set(get_output(target, "scan").decode().split())
        last_key = max({f"player:{index:04}" for index in range(4000)} - loaded_keys)
        assert sum(key < last_key for key in loaded_keys) > 1000  # The size of a page.
        get_output(target, "set", last_key, "coins", "5")
        assert "not empty" in get_error(target, "restore", paths[1], "--partial")
        assert get_output(target, "get", last_key, "coins") == b"5\n"


def test_parts_with_different_counts_form_no_backup(source, tmp_path):
    paths = [tmp_path / f"part-{number}" for number in (1, 2)]
    get_output(source, "backup", paths[0], "--part=1/2", "--name=counts")
    assert "has COUNT=2" in get_error(source, "backup", paths[1], "--part=2/4", "--name=counts")
    assert not paths[1].exists()
    get_output(source, "backup", paths[1], "--part=2/2", "--name=counts")
    assert b"Verified 101 records" in get_output(source, "verify-backup", *paths)


def test_readers_refuse_parts_with_different_counts(target):
    # Release 0.3.1 wrote these parts 1/2 and 2/4 of one cut.
    paths = [SOURCE_DIRECTORY / "tests" / "backup" / "release-0.3.1" / name
             for name in ("part-1-of-2", "part-2-of-4")]
    for command in (["verify-backup", *paths], ["restore", *paths],
                    ["export", "--backup", paths[0], "--backup", paths[1]]):
        assert "is one of 2 parts, but" in get_error(target, *command)


def test_export_and_import_keep_every_record(source, target, tmp_path):
    get_output(source, "export", tmp_path / "all.jsonl")
    lines = sorted((tmp_path / "all.jsonl").read_bytes().splitlines())
    assert json.loads(lines[0])["fields"]["mail"]["list"] == ["é1", "é2", "é3"]
    get_output(source, "backup", tmp_path / "backup")
    for options in ([], ["--backup", tmp_path / "backup"]):
        assert export_lines(source, *options) == lines
        assert len(export_lines(source, *options, "--prefix=player:1")) == 11

    assert b"Imported 11 " in get_output(target, "import", "--prefix=player:1",
                                         input_bytes=b"\r\n".join(lines))
    assert b"Imported 101 " in get_output(target, "import", tmp_path / "all.jsonl")
    assert read_records(target, KEYS) == read_records(source, KEYS)
    assert export_lines(target) == lines


def test_import_names_a_bad_line_and_what_was_imported(target, tmp_path):
    contents = b'{"key":"a","fields":{"coins":1}}\n\n{"key":"b"}\n'
    (tmp_path / "bad").write_bytes(contents)
    assert ('line 3: member "fields" is missing; nothing was imported'
            in get_error(target, "import", tmp_path / "bad"))
    assert get_output(target, "scan") == b""
    assert "only the earlier lines" in get_error(target, "import", input_bytes=contents)
    assert get_output(target, "scan") == b"a\n"


def test_rollback_changes_only_the_selected_keys(target, tmp_path):
    keys = ["p:1", "p:1:mail", "p:1:new", "p:10"]
    execute_request(target, Request().set_field("p:1", "coins", 100).set_field("p:10", "coins", 1)
                    .append_element("p:1:mail", "inbox", "hello", 5))
    expected = read_records(target, keys[:3])
    get_output(target, "backup", tmp_path / "backup")
    execute_request(target, Request().set_field("p:1", "coins", 5).set_field("p:1", "junk", 1)
                    .delete_record("p:1:mail").set_field("p:1:new", "a", 1)
                    .set_field("p:10", "coins", 2))
    damaged = read_records(target, keys)

    command = ["restore", "--key", "p:1", tmp_path / "backup", "--prefix", "p:1:"]
    assert get_output(target, *command, "--dry-run").decode().splitlines()[:-1] == [
        'replace "p:1"', '  "coins": "5" -> "100"', '  "junk": "1" -> absent',
        'create "p:1:mail"', '  "inbox": absent -> list of 1', '    + "hello"',
        'delete "p:1:new"', '  "a": "1" -> absent']
    assert 'has key "p:2"' in get_error(target, *command, "--key", "p:2")
    assert "must not be empty" in get_error(target, *command, "--prefix", "")
    assert read_records(target, keys) == damaged
    assert b"in one transaction" in get_output(target, *command)
    assert read_records(target, keys) == expected + damaged[-2:]


def test_collections_survive_import_rollback_and_export(target, tmp_path):
    fields = {"ranks": {"sorted_set": [[f"{index:05}", -index / 7] for index in range(5000)]},
              "friends": {"set": ["", "bob", {"base64": "/w=="}]},
              "mail": {"list": ["a", "b"], "sequence_numbers": [-3, 8], "next_sequence_number": 20}}
    record = {"key": "guild", "fields": fields}
    get_output(target, "import", input_bytes=json.dumps(record).encode())
    get_output(target, "backup", tmp_path / "backup")
    command = ["restore", tmp_path / "backup", "--key=guild"]
    assert b"of which 0 differ" in get_output(target, *command, "--dry-run")
    get_output(target, "import", input_bytes=b'{"key":"guild","fields":{"friends":{"set":[1]}}}')
    assert json.loads(get_output(target, "export"))["fields"] == {"friends": {"set": ["1"]}}
    differences = get_output(target, *command, "--clients-are-stopped")
    assert b'"friends": set of 1 -> set of 3\n    - "1"\n    + ""\n' in differences
    assert b'    + "00007" -1\n' in differences and b"    + 4980 more\n" in differences
    assert json.loads(get_output(target, "export")) == record


def test_deletion_by_prefix_leaves_other_keys(target):
    request = Request().set_field("test", "a", 1)
    for index in range(2500):
        request.set_field(f"test:{index}", "a", 1)
    execute_request(target, request)
    assert "must not be empty" in get_error(target, "delete-prefix", "")
    assert b"Would delete 2500 " in get_output(target, "delete-prefix", "test:", "--dry-run")
    with tandemkv.Client(target.config_path, default_timeout=30) as client:
        session, cursor, keys = client.open_session(), b"", []
        while cursor is not None:
            page = session.execute_request(Request("causal").scan_keys("test:", cursor)).results[0]
            keys += page.elements
            cursor = page.value
    assert sorted(keys) == sorted(b"test:%d" % index for index in range(2500))
    assert get_output(target, "delete-prefix", "test:") == b"Deleted 2500 records.\n"
    assert get_output(target, "scan", "--consistency=causal") == b"test\n"


def make_transfer(idempotency_key):
    return (Request().increment_field("player:1", "coins", -30)
            .increment_field("player:2", "coins", 30).increment_field("ledger", "count", 1)
            .set_idempotency_key(idempotency_key))


@pytest.mark.parametrize("part_count", [1, 2])
def test_repeat_of_a_request_that_overwrite_has_replaced_is_indeterminate(target, tmp_path,
                                                                          part_count):
    saved_keys = [f"saved:{index}" for index in range(8)]
    later_keys = [f"later:{index}" for index in range(8)]
    first_results = [execute_request(target, make_transfer(key)) for key in saved_keys]
    paths = [tmp_path / f"part-{index}" for index in range(part_count)]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(lambda index: get_output(target, "backup", paths[index], "--name=a",
                                               f"--part={index + 1}/{part_count}"),
                      range(part_count)))
    saved_lines = export_lines(target)
    for key in later_keys:
        execute_request(target, make_transfer(key))
    for path in paths:
        get_output(target, "restore", "--overwrite", "--partial", path)

    assert [execute_request(target, make_transfer(key)) for key in saved_keys] == first_results
    for key in later_keys:
        with pytest.raises(tandemkv.IndeterminateError, match="before a restore"):
            execute_request(target, make_transfer(key))
    assert export_lines(target) == saved_lines
    assert [b"expires_at_ms" in line
            for line in export_lines(target, "--prefix=idempotency:v2:")] == [True] * 16


@pytest.mark.parametrize("command", [["restore", "--overwrite"], ["import"]])
@pytest.mark.parametrize("added_fields", [{}, {"resp2:0": "the reply of a gateway's script"}])
def test_load_keeps_an_idempotency_key_that_was_used_again(target, tmp_path, command, added_fields):
    def make_reward(key, time_to_live):
        return (Request().increment_field(key, "coins", 100)
                .set_idempotency_key("reward", time_to_live))

    # The first use of the key is in another cluster, which stands for the time before its expiry.
    with run_cluster("--nodes=1", "--shards=3") as first_cluster:
        execute_request(first_cluster, make_reward("monday", 3600))
        [line] = export_lines(first_cluster, "--prefix=idempotency:v2:")
        record = json.loads(line)
        record["fields"].update(added_fields)
        get_output(first_cluster, "import", input_bytes=json.dumps(record).encode())
        assert list(map(json.loads,
                        export_lines(first_cluster, "--prefix=idempotency:v2:"))) == [record]
        if command == ["import"]:
            (tmp_path / "saved").write_text(json.dumps({**record, "expires_at_ms": 10**12}))
        else:
            get_output(first_cluster, "backup", tmp_path / "saved")
            status = json.loads(get_output(first_cluster, "status", "--json"))
            command = [*command, "--source-cluster", status["cluster_id"]]
    execute_request(target, make_reward("tuesday", 7200))
    [later_line] = export_lines(target, "--prefix=idempotency:v2:")
    get_output(target, *command, tmp_path / "saved")

    [line] = export_lines(target, "--prefix=idempotency:v2:")
    assert json.loads(line)["expires_at_ms"] == json.loads(later_line)["expires_at_ms"]
    if command == ["import"]:
        execute_request(target, make_reward("tuesday", 7200))
    else:
        with pytest.raises(tandemkv.IndeterminateError, match="before a restore"):
            execute_request(target, make_reward("tuesday", 7200))
    assert get_output(target, "get", "tuesday", "coins") == b"100\n"


def test_import_replaces_a_very_large_record_beside_idempotency_keys():
    def make_key_line(name):
        return {"key": f"idempotency:v2:{name}", "fields": {"outcome": "1"},
                "expires_at_ms": 4 * 10**12}

    def import_lines(*lines):
        get_output(cluster, "import", input_bytes="\n".join(map(json.dumps, lines)).encode())

    with run_cluster("--nodes=1", "--shards=1") as cluster:
        import_lines({"key": "large", "fields": dict.fromkeys(map(str, range(132000)), "")})
        record = {"key": "large", "fields": {"coins": "1"}}
        import_lines(make_key_line("a"), record, make_key_line("b"))
        assert list(map(json.loads, export_lines(cluster))) == [record]
        assert list(map(json.loads, export_lines(cluster, "--prefix=idempotency:v2:"))) == [
            make_key_line("a"), make_key_line("b")]


def test_import_of_an_expired_idempotency_key_leaves_no_record(target):
    line = {"key": "idempotency:v2:a", "fields": {"outcome": "1"}, "expires_at_ms": 10**12}
    get_output(target, "import", input_bytes=json.dumps(line).encode())
    assert export_lines(target, "--prefix=idempotency:v2:") == []


def test_rollback_finds_no_difference_in_a_list_without_a_further_number(target, tmp_path):
    execute_request(target, Request().set_next_sequence_number("chat", "log", 2**62 - 1)
                    .push_back("chat", "log", "last"))
    get_output(target, "backup", tmp_path / "backup")
    assert b"of which 0 differ" in get_output(target, "restore", tmp_path / "backup", "--key=chat",
                                              "--dry-run")


def test_backup_has_no_deadline_of_a_record_without_fields(target, tmp_path):
    execute_request(target, Request().set_field("cart", "sword", 1).set_expiry("cart", 3600))
    execute_request(target, Request().delete_field("cart", "sword"))
    saved_record = read_records(target, ["cart"])
    assert saved_record[1].value is None
    get_output(target, "backup", tmp_path / "backup")
    assert export_lines(target) == export_lines(target, "--backup", tmp_path / "backup") == []
    for option in ("--overwrite", "--key=cart"):
        get_output(target, "restore", option, tmp_path / "backup")
        assert read_records(target, ["cart"]) == saved_record
        execute_request(target, Request().set_field("cart", "axe", 1))
        assert read_records(target, ["cart"])[1].value is None


def test_overwrite_keeps_a_record_of_which_the_backup_has_only_a_deadline(target, tmp_path):
    execute_request(target, Request().set_field("cart", "axe", 1).set_expiry("cart", 3600))
    execute_request(target, Request().delete_field("cart", "axe"))
    saved_record = read_records(target, ["cart"])
    get_output(target, "backup", tmp_path / "backup")
    execute_request(target, Request().delete_record("cart").set_field("cart", "sword", 1))
    later_record = read_records(target, ["cart"])
    get_output(target, "restore", "--overwrite", tmp_path / "backup")
    assert read_records(target, ["cart"]) == later_record
    get_output(target, "restore", "--key=cart", tmp_path / "backup")
    assert read_records(target, ["cart"]) == saved_record


@pytest.mark.parametrize("key", [b"tandemkv:gateway:v1:a", b"\xff\xfftandemkv:fence:{0}"])
def test_key_that_backups_omit_cannot_be_written(source, key):
    with pytest.raises(tandemkv.InvalidArgumentError, match="is reserved"):
        execute_request(source, Request().set_field(key, "coins", 1))


def test_backup_replaces_no_symbolic_link(source, tmp_path):
    (tmp_path / "backup").symlink_to(tmp_path / "unmounted")
    assert "already exists" in get_error(source, "backup", tmp_path / "backup")


@pytest.mark.parametrize("redirection", ["2>/dev/full", "2>&-", "<&- 2>&-"])
def test_commands_need_no_standard_error_stream(source, tmp_path, redirection):
    def get_exit_status(*arguments):
        return subprocess.run(["sh", "-c", f'exec "$@" {redirection}', "sh",
                               BIN_DIRECTORY / "tandemkv", *arguments, "--config",
                               source.config_path], check=False).returncode

    assert [get_exit_status("backup", tmp_path / "backup") for _ in range(2)] == [0, 1]
    assert get_exit_status("export", tmp_path / "lines") == 0
    get_output(source, "verify-backup", tmp_path / "backup")


def test_integer_arguments_are_decimal(source):
    assert len(get_output(source, "scan", "--limit", "010").splitlines()) == 10
    assert len(get_output(source, "scan", "--limit", "09").splitlines()) == 9
    assert "node 10 " in get_error(source, "node", "add", "010")
    assert "shard=10 " in get_error(source, "shard", "compare", "--shard", "010")
    for text in ("0x10", "-1", "1e1", " 1"):
        assert "expected a decimal integer" in get_error(source, "scan", f"--limit={text}")


def test_import_replaces_a_record_of_15_mebibytes_in_one_request(target, tmp_path):
    fields = {name: "x" * (5 << 20) for name in "abc"} | {"wallet": "100"}
    (tmp_path / "lines").write_text(json.dumps({"key": "player", "fields": fields}))
    with tandemkv.Client(target.config_path, default_timeout=30) as client, \
            concurrent.futures.ThreadPoolExecutor() as pool:
        session = client.open_session()
        session.execute_request(Request().set_field("player", "wallet", 100))
        imports = pool.submit(
            lambda: [get_output(target, "import", tmp_path / "lines") for _ in range(3)])
        while not imports.done():
            reply = session.execute_request(Request().get_field("player", "wallet"))
            assert reply.results[0].value == b"100"
        imports.result()


@pytest.mark.parametrize("number, push", [(2**62 - 1, Request.push_back),
                                          (-2**62, Request.push_front)])
def test_push_takes_no_sequence_number_that_a_backup_cannot_hold(target, tmp_path, number, push):
    execute_request(target, push(Request().set_next_sequence_number("mail", "inbox", number),
                                 "mail", "inbox", "first"))
    with pytest.raises(tandemkv.InvalidArgumentError, match="sequence_number"):
        execute_request(target, push(Request(), "mail", "inbox", "second"))
    lines = get_output(target, "export")
    get_output(target, "backup", tmp_path / "backup")
    get_output(target, "restore", "--overwrite", tmp_path / "backup")
    get_output(target, "import", input_bytes=lines)
    assert get_output(target, "export") == lines


def test_rollback_prints_a_difference_of_sequence_numbers(target, tmp_path):
    def push_and_pop():
        get_output(target, "push-back", "mail", "inbox", "message", "0")
        get_output(target, "pop-range", "mail", "inbox", "all")

    push_and_pop()
    get_output(target, "backup", tmp_path / "backup")
    dry_run = ["restore", tmp_path / "backup", "--key=mail", "--dry-run"]
    assert b"of which 0 differ" in get_output(target, *dry_run)
    push_and_pop()
    assert b"number 3 -> list of 0 with next_sequence_number 2" in get_output(target, *dry_run)
    assert b'"next_sequence_number":3' in get_output(target, "export")


def test_rollback_prints_a_difference_of_gaps_between_sequence_numbers(target, tmp_path):
    def import_list(sequence_numbers):
        inbox = {"list": ["a", "b"], "sequence_numbers": sequence_numbers,
                 "next_sequence_number": 9}
        get_output(target, "import",
                   input_bytes=json.dumps({"key": "mail", "fields": {"inbox": inbox}}).encode())

    import_list([1, 5])
    get_output(target, "backup", tmp_path / "backup")
    dry_run = ["restore", tmp_path / "backup", "--key=mail", "--dry-run"]
    assert b"of which 0 differ" in get_output(target, *dry_run)
    import_list([1, 7])
    assert b"sequence number at index 1: 7 -> 5" in get_output(target, *dry_run)


def test_import_replaces_a_record_beyond_the_limit_of_deletions(target):
    for length in (140000, 3):
        fields = {f"field:{index}": "value" for index in range(length)}
        line = json.dumps({"key": "large", "fields": fields}).encode()
        get_output(target, "import", "-", input_bytes=line)
        assert json.loads(get_output(target, "export", "--prefix", "large"))["fields"] == fields


@pytest.mark.parametrize("options", [["--overwrite"], ["--prefix", "tandemkv:"], None])
def test_loading_publishes_no_message_again(target, tmp_path, options):
    key = "tandemkv:redis:feed:1"
    execute_request(target, Request().set_field(key, "", "message"))
    get_output(target, "export" if options is None else "backup", tmp_path / "file")
    get_output(target, *(["import"] if options is None else ["restore", *options]),
               tmp_path / "file")
    assert export_lines(target, "--prefix", key) == []


def test_dry_run_refuses_a_sequence_number_that_no_push_assigns(target):
    line = json.dumps({"key": "a", "fields": {"b": {"list": ["c"], "sequence_numbers": [2**62]}}})
    assert "a sequence number" in get_error(target, "import", "--dry-run", "-",
                                            input_bytes=line.encode())


def test_rollback_prints_no_difference_for_unchanged_lists(target, tmp_path):
    request = Request().push_back("lists", "front", "a").push_front("lists", "front", "b")
    for capacity in (1, 3):
        for element in "abcd":
            request.append_element("lists", f"capped:{capacity}", element, capacity)
    execute_request(target, request)
    get_output(target, "backup", tmp_path / "backup")
    assert b"of which 0 differ" in get_output(target, "restore", tmp_path / "backup",
                                              "--key=lists", "--dry-run")


def test_import_continues_its_requests_while_its_pipe_blocks(target):
    def format_line(key, value):
        return json.dumps({"key": key, "fields": {"save": value}}).encode() + b"\n"

    with subprocess.Popen([BIN_DIRECTORY / "tandemkv", "import", "--config", target.config_path],
                          env=target.environment, stdin=subprocess.PIPE) as importer:
        # The second line ends the first record, and the blank ones fill a read of the pipe.
        importer.stdin.write(format_line("first", "x" * 3000000) + format_line("second", "")
                             + b"\n" * 65536)
        importer.stdin.flush()
        deadline = time.monotonic() + 50
        while get_output(target, "scan", "first") == b"":
            assert time.monotonic() < deadline, "the import has not sent its request"
    assert importer.returncode == 0


def test_import_replaces_a_record_that_clients_write_continuously(target):
    has_written, is_stopped = threading.Event(), threading.Event()

    def write_record(client):
        session = client.open_session()
        while not is_stopped.is_set():
            session.execute_request(Request("causal").increment_field("auction", "bids", 1))
            has_written.set()

    with (tandemkv.Client(target.config_path, default_timeout=30) as client,
          concurrent.futures.ThreadPoolExecutor() as pool):
        futures = [pool.submit(write_record, client) for _ in range(4)]
        try:
            assert has_written.wait(30)
            get_output(target, "import", input_bytes=b'{"key":"auction","fields":{"item":"axe"}}')
        finally:
            is_stopped.set()
        for future in futures:
            future.result()
    assert get_output(target, "get", "auction", "item") == b"axe\n"


def test_rollback_reports_no_creation_of_a_record_with_only_a_deadline(target):
    # The backup has no field of "cart", and its deadline is in the 23rd century.
    path = SOURCE_DIRECTORY / "tests/backup/release-0.4.0/deadline-without-fields"
    output = get_output(target, "restore", path, "--key=cart", "--source-cluster=released",
                        "--dry-run")
    assert b"of which 0 differ" in output
