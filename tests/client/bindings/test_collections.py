import dataclasses
import math
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from cluster_fixtures import BIN_DIRECTORY, SOURCE_DIRECTORY
from tandemkv import Client, FieldType, InvalidArgumentError, Range, Request

CommandRunner = Callable[[str], subprocess.CompletedProcess[str]]


@pytest.fixture
def run_command(config_path: Path) -> CommandRunner:
    def run_words(command: str) -> subprocess.CompletedProcess[str]:
        name, *words = command.split()
        return subprocess.run(
            [BIN_DIRECTORY / "tandemkv", name, "--config", config_path, "--timeout-ms=20000",
             *words], capture_output=True, text=True, check=False)

    return run_words


@pytest.fixture
def execute(config_path):
    with Client(config_path, default_timeout=20) as client:
        session = client.open_session()
        yield lambda request: session.execute_request(request).results[-1]


def test_sorted_set_is_read_by_score_and_in_pages(execute):
    scores = {b"a": -math.inf, b"b": -2.5, b"c": 0, b"d": 3, b"e": math.inf}
    for member, score in scores.items():
        assert execute(Request().set_score("z", "f", member, score)).get_integer() == 1
    selection = Range("score", -2.5, 3, excludes_maximum=True)
    assert execute(Request().count_range("z", "f", selection)).get_integer() == 2
    selection = Range(is_descending=True, limit=3)
    first = execute(Request("causal").get_range("z", "f", selection))
    second = execute(
        Request().get_range("z", "f", dataclasses.replace(selection, cursor=first.value)))
    assert [item[:2] for item in first.items + second.items] == list(reversed(scores.items()))
    assert second.value is None
    assert execute(Request().get_type("z", "f")).get_integer() == FieldType.SORTED_SET
    with pytest.raises(InvalidArgumentError, match="is not a list"):
        execute(Request().push_back("z", "f", "element"))
    with pytest.raises(InvalidArgumentError, match="no bound"):
        Request().get_range("z", "f", Range("index", "a"))


def test_sequence_numbers_continue_in_an_emptied_list(execute):
    execute(Request().push_back("q", "f", "one").push_back("q", "f", "two"))
    pop = Request().pop_range("q", "f", Range()).set_idempotency_key("pop")
    assert execute(pop).items == execute(pop).items == [(b"one", 0, 1), (b"two", 0, 2)]
    execute(Request().push_back("q", "f", "three").push_back("q", "f", "four"))
    unread = execute(Request().get_range("q", "f", Range("sequence_number", 4)))
    assert unread.items == [(b"four", 0, 4)]


def test_c_program_reads_a_range_of_scores(config_path):
    program = BIN_DIRECTORY.parent / "test_bin" / "c_scores"
    assert subprocess.check_output([program, config_path], text=True) == "eve=2\nbob=1.5\n"


def test_command_line_prints_and_requires_types(run_command: CommandRunner) -> None:
    run_command("execute set t bytes 1 push-back t list a 0 add-member t set a"
                " set-score t sorted-set a 1")
    for name in ("absent", "bytes", "list", "set", "sorted-set"):
        assert run_command(f"get-type t {name}").stdout == f"{name}\n"
        assert run_command(f"execute require-type t {name} {name}"
                           f" require-type t absent {name}").returncode == 0
    refusal = run_command("execute require-type t set sorted-set set t bytes 2")
    assert "condition_failed" in refusal.stderr
    assert run_command("get t bytes").stdout == "1\n"
    assert "not one of absent, bytes" in run_command("execute require-type t set 3").stderr


def test_command_line_sets_the_next_sequence_number(run_command: CommandRunner) -> None:
    assert run_command("set-next-sequence-number n mail 70").returncode == 0
    run_command("push-back n mail hello 0")
    assert run_command("get-range n mail all").stdout == "hello\t70\n"
    assert "invalid_argument" in run_command("set-next-sequence-number n mail 70").stderr


def test_command_line_reads_pages(run_command: CommandRunner) -> None:
    assert run_command("execute set-score k z ada 1.5 increment-score k z bob -2 set-score"
                       " k z ada 1,if-greater set k a 1 set k b 2").stdout == "1.5\n-2\n\n"
    assert run_command("get-range k z score=(-2..").stdout == "ada\t1.5\n"
    assert run_command("get-reverse-rank k z bob").stdout == "1\n"
    assert run_command("get-member k z eve").returncode == 2
    page = run_command("get-range k z descending,limit=1")
    cursor = next(word for word in page.stderr.split() if word.startswith("cursor="))
    assert run_command(f"get-range k z descending,{cursor}").stdout == "bob\t-2\n"
    assert run_command("get-field-range k b name=a..c").stdout == "b\t2\n"
    assert "RANGE has the term" in run_command("remove-range k z score=1").stderr


def test_leaderboard_example_keeps_the_best_score(config_path, execute):
    for score, player in enumerate(("ada", "bob", "cy", "dee", "eve")):
        execute(Request().set_score("leaderboard:season:1", "scores", player, 10 * score))
    output = subprocess.check_output(
        [sys.executable, SOURCE_DIRECTORY / "examples" / "leaderboard.py", config_path, "bob", "5",
         "--top=1"],
        env={**os.environ, "PYTHONPATH": str(SOURCE_DIRECTORY / "clients" / "python")}, text=True)
    assert output.splitlines() == ["1. eve 40", "3. cy 20", "4. bob 10", "5. ada 0"]
