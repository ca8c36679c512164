"""The driver of the Python client. driver.py describes the protocol."""

import asyncio
import dataclasses
import json
import struct
import sys

from tandemkv import AsyncClient, Range, Reply, Request, TandemKVError
from tandemkv.errors import ERROR_CLASSES

ERROR_CODES = {error_class: code for code, error_class in ERROR_CLASSES.items()}


def parse_range(calls):
    members = {}
    for name, *words in (call.split(":") for call in calls.split(";")):
        values = [parse_argument(word) for word in words]
        if name.startswith("select_"):
            unit = {"all": "index", "indexes": "index", "scores": "score", "names": "name",
                    "names_from": "name", "sequence_numbers": "sequence_number"}[name[7:]]
            members = dict(zip(["unit", "minimum", "maximum"], [unit, *values]))
        else:
            member = {"exclude_minimum": "excludes_minimum", "exclude_maximum": "excludes_maximum",
                      "delete_empty_list": "deletes_empty_list",
                      "with_direction": "is_descending"}.get(name, name.removeprefix("with_"))
            members[member] = values[0] if values else True
    return Range(**members)


def parse_argument(word):
    return {"s": lambda text: bytes.fromhex(text).decode(), "x": bytes.fromhex, "i": int,
            "f": lambda text: struct.unpack("<d", struct.pack("<q", int(text)))[0],
            "m": lambda text: int(text) / 1000, "r": parse_range}[word[0]](word[1:])


def parse_request(consistency, *words):
    calls = [word.split(",") for word in words]
    options = {name[4:]: parse_argument(arguments[0]) for name, *arguments in calls
               if name in ("set_timeout", "set_decider")}
    request = Request(consistency, **options)
    for name, *arguments in calls:
        if name[4:] not in options:
            getattr(request, name)(*(request if word == "q" else parse_argument(word)
                                     for word in arguments))
    return request


def format_score(score):
    return struct.unpack("<q", struct.pack("<d", score))[0]


def format_outcome(outcome):
    if isinstance(outcome, Reply):
        return ["ok", outcome.request_number, outcome.is_repeat, [
            [result.value, result.is_skipped, result.elements,
             [[name, None, value, []] if isinstance(value, bytes) else [name, None, b"", value]
              for name, value in result.fields.items()],
             [[value, format_score(score), number] for value, score, number in result.items]]
            for result in outcome.results]]
    return ["error", ERROR_CODES[type(outcome)], str(outcome).encode(), outcome.request_number,
            outcome.is_repeat, getattr(outcome, "failed_operation_index", 0),
            0 != outcome.interrupted_by == outcome.request_number,
            getattr(outcome, "lost_writes", [])]


def make_ok(*texts):
    return ["ok", 0, False, [[text.encode(), False, [], [], []] for text in texts]]


async def wait_for_call(call, milliseconds):
    return await asyncio.wait_for(call, int(milliseconds) / 1000)


class Commands:
    def __init__(self):
        self.sessions, self.calls, self.subscriptions, self.reports = {}, {}, {}, []
        self.request_counts = {}

    def add_session(self, token):
        session = self.client.open_session(token)
        self.sessions[str(session.id)] = session
        self.request_counts[str(session.id)] = 0
        return session.id

    def use_session(self, session):
        self.request_counts[session] += 1
        return self.sessions[session]

    def open_client(self, config, timeout_ms, max_pending, credentials, mode):
        def add_report(*report):
            self.reports.append(report)
            if mode == "throw":
                raise RuntimeError("callback failure")

        callbacks = {} if mode == "none" else {
            "on_lost_writes": lambda session, lost: add_report("lost", session, lost),
            "on_resolved": lambda session, outcome: add_report(
                "resolved", session, format_outcome(outcome)),
            "on_warning": lambda message: add_report("warning", message.encode())}
        self.client = AsyncClient(
            parse_argument(config), default_timeout=int(timeout_ms) / 1000,
            max_pending_request_count=int(max_pending),
            credentials_directory=parse_argument(credentials), **callbacks)

    async def take_notification(self, name, milliseconds):
        notification = await wait_for_call(anext(self.subscriptions[name], None), milliseconds)
        return notification and [
            "notification", notification.kind, notification.key, notification.index,
            [[*dataclasses.astuple(change)[:4], format_score(change.score)]
             for change in notification.changes]]

    async def run_command(self, *words):
        match words:
            case "open", *arguments:
                self.open_client(*arguments)
                return make_ok()
            case ("open_session",):
                return self.add_session(None)
            case "import_session", token:
                return self.add_session(parse_argument(token))
            case "submit", name, session, *request:
                self.calls[name] = self.use_session(session).execute_request(
                    parse_request(*request))
                return self.request_counts[session]
            case "wait", name, milliseconds:
                return format_outcome(await wait_for_call(self.calls.pop(name), milliseconds))
            case "execute", session, milliseconds, *request:
                call = self.use_session(session).execute_request(parse_request(*request))
                return format_outcome(await wait_for_call(call, milliseconds))
            case "flush", session:
                await self.use_session(session).flush_writes()
                return make_ok()
            case "export", session:
                return make_ok(await self.use_session(session).export_token())
            case ("metrics",):
                return make_ok(self.client.format_metrics())
            case "subscribe", name, key:
                self.subscriptions[name] = self.client.subscribe_key(parse_argument(key))
            case "unsubscribe", name:
                self.subscriptions[name].close()
            case "next", name, milliseconds:
                return await self.take_notification(name, milliseconds)
            case ("reports",):
                return self.reports
            case ("close",):
                self.client.close()


async def run_commands():
    commands = Commands()
    while line := await asyncio.to_thread(sys.stdin.readline):
        try:
            response = await commands.run_command(*line.split())
        except TandemKVError as error:
            response = format_outcome(error)
        except TimeoutError:
            response = ["cancelled"]
        print(json.dumps(response, default=bytes.hex), flush=True)


asyncio.run(run_commands())
