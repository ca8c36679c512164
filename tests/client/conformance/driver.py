"""Builds and runs the programs of drivers/, each of which exposes one client as a line protocol.

A driver reads a command, runs it to its end and prints one line of JSON, in which bytes are hex.
At the end of its input it exits without closing its client.

    open CONFIG TIMEOUT_MS MAX_PENDING CREDENTIALS CALLBACKS    outcome
    open_session | import_session TOKEN                         session id, or outcome
    submit NAME SESSION REQUEST                                 request number
    wait NAME WAIT_MS | execute SESSION WAIT_MS REQUEST         outcome
    flush SESSION | export SESSION | metrics                    outcome, text as its only result
    subscribe NAME KEY | unsubscribe NAME | close_session SESSION | close
    next NAME WAIT_MS                                           notification, null, or outcome
    reports                                                     the callbacks' arguments so far
    time SESSION_COUNT VALUE_BYTES DURATION_MS KEY_PREFIX       [reply count, median ns]

A wait is cancelled after WAIT_MS, and with 0 before its start. CALLBACKS is none, record, throw
(after recording) or close (the client, before recording). REQUEST is a consistency and calls of
builder functions, as "causal get_field,s6b,s66". An argument's first letter is its type: s text and
x bytes (hex), i integer, f a double's bits, m milliseconds, q the request itself, and r a range, as
"rselect_indexes:i0:i9;with_limit:i3".

In `time`, each session repeats 20 requests: causal writes and checked reads in turn, and as the
last a strong increment with an idempotency key. The median is that of the first session.
"""

import json
import os
import select
import shutil
import struct
import subprocess
import sys
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[3]
DRIVER_DIRECTORY = Path(__file__).resolve().parent / "drivers"
sys.path += [str(ROOT_DIRECTORY / "clients"), str(ROOT_DIRECTORY / "clients/generator")]

from build_packages import VERSION, build_package  # noqa: E402
from interface import ENUMERATIONS  # noqa: E402

# mono and dotnet run the same package. dotnet needs the .NET SDK, which Debian lacks.
PACKAGES = {"mono": "dotnet", "dotnet": "dotnet", "go": "go", "java": "java", "node": "node"}
GO_MODULE = "tandemkv.example/tandemkv.git/clients/go"
RESPONSE_TIMEOUT_SECONDS = 90
CONSTANTS = {enumeration.name: enumeration.values for enumeration in ENUMERATIONS}


def select_languages(default_languages):
    return os.environ.get("TANDEMKV_LANGUAGES", default_languages).split()


def make_tool_environment(directory):
    """No tool uses the network, or a package that an earlier build has cached under its version."""
    return os.environ | {
        "GOPROXY": "off", "GOFLAGS": "-modcacherw", "GOMODCACHE": str(directory / ".go-modules"),
        "NUGET_PACKAGES": str(directory / ".nuget-packages"), "DOTNET_NOLOGO": "1",
        "DOTNET_CLI_TELEMETRY_OPTOUT": "1", "DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE": "1",
        "DOTNET_SYSTEM_GLOBALIZATION_INVARIANT": "1", "UseSharedCompilation": "false",
        "MSBUILDDISABLENODEREUSE": "1", "NuGetAudit": "false", "npm_config_offline": "true",
        "npm_config_audit": "false", "npm_config_update_notifier": "false"}


def build_program(language, source, bin_directory, directory):
    """Builds the package, and source against it. Returns the program's command."""
    build_package(PACKAGES[language], bin_directory.parent / "lib/libtandemkv.so",
                  directory / "dist")
    jar = directory / f"dist/tandemkv-{VERSION}.jar"
    script, command = {
        "mono": (f"""
            unzip -qj dist/TandemKV.{VERSION}.nupkg '*.dll' '*.so'
            mcs -optimize -r:TandemKV.dll -r:Facades/netstandard.dll -out:program.exe *.cs""",
                 ["mono", directory / "program.exe"]),
        "dotnet": ("""
            dotnet new console --no-restore --no-update-check --name program --output .
            rm Program.cs
            dotnet add package TandemKV --source dist
            dotnet build --no-restore -c Release -p:Nullable=disable -o output""",
                   ["dotnet", directory / "output/program.dll"]),
        "go": (f"""
            tar -xf dist/tandemkv-go-{VERSION}.tar.gz
            go mod init program
            go mod edit -require {GO_MODULE}@v0.0.0 -replace {GO_MODULE}=./tandemkv-go
            go build $GO_BUILD_OPTIONS""", [directory / "program"]),
        "java": (f"javac -cp {jar} *.java", ["java", "-cp", f"{directory}:{jar}", source.stem]),
        "node": (f"npm install --prefix . ./dist/tandemkv-{VERSION}.tgz",
                 ["node", directory / source.name])}[language]
    shutil.copy(source, directory)
    subprocess.run(["sh", "-ec", script], cwd=directory, env=make_tool_environment(directory),
                   stdout=sys.stderr, check=True)
    return command


def build_driver(language, bin_directory, directory):
    """Returns the driver's command."""
    if language in ("cxx", "c"):
        return [bin_directory.parent / "test_bin/native_driver", language]
    if language == "python":
        return ["env", f"TANDEMKV_LIBRARY={bin_directory.parent}/lib/libtandemkv.so",
                f"PYTHONPATH={ROOT_DIRECTORY}/clients/python", sys.executable, "-B",
                DRIVER_DIRECTORY / "python_driver.py"]
    name = {"dotnet": "Driver.cs", "go": "driver.go", "java": "Driver.java", "node": "driver.js"}
    return build_program(language, DRIVER_DIRECTORY / name[PACKAGES[language]], bin_directory,
                         directory)


def get_constant_name(enumeration, value):
    return next(name for name, number in CONSTANTS[enumeration].items() if number == int(value))


def encode_argument(argument):
    match argument:
        case str():
            return "s" + argument.encode().hex()
        case bytes():
            return "x" + argument.hex()
        case int():
            return f"i{argument}"
        case float():
            return f"f{struct.unpack('<q', struct.pack('<d', argument))[0]}"
        case {"ms": milliseconds}:
            return f"m{milliseconds}"
        case {"kind": name}:
            return f"i{CONSTANTS['OperationKind'][name]}"
        case {"request": "self"}:
            return "q"
        case {"range": calls}:
            return "r" + ";".join(encode_call(call, ":") for call in calls)
    raise ValueError(f"argument={argument!r} has no encoding")


def encode_call(call, separator):
    return separator.join([call[0], *map(encode_argument, call[1:])])


def encode_request(consistency, calls):
    return " ".join([consistency, *(encode_call(call, ",") for call in calls)])


def decode_bytes(text):
    """Returns text if the bytes are UTF-8."""
    data = bytes.fromhex(text)
    try:
        return data.decode()
    except UnicodeDecodeError:
        return data


def decode_score(bits):
    return struct.unpack("<d", struct.pack("<q", int(bits)))[0]


def decode_result(value, is_skipped, elements, fields, items):
    """Omits the members that are absent or empty."""
    members = {
        "is_skipped": is_skipped, "elements": [*map(decode_bytes, elements)],
        "fields": [[decode_bytes(name), [*map(decode_bytes, values)] or decode_bytes(data)]
                   for name, _, data, values in fields],
        "types": [get_constant_name("FieldType", field[1]) for field in fields
                  if field[1] is not None],
        "items": [[decode_bytes(data), decode_score(score), int(number)]
                  for data, score, number in items]}
    return ({} if value is None else {"value": decode_bytes(value)}) | {
        name: member for name, member in members.items() if member}


def decode_response(response):
    match response:
        case ["ok", number, is_repeat, results]:
            return {"status": "ok", "request_number": number, "is_repeat": is_repeat,
                    "results": [decode_result(*result) for result in results]}
        case ["error", code, message, number, is_repeat, index, is_interruption, lost_writes]:
            return {"status": get_constant_name("ErrorCode", code),
                    "message": bytes.fromhex(message).decode(errors="replace"),
                    "request_number": number, "is_repeat": is_repeat, "failed_index": index,
                    "is_interruption": is_interruption, "lost_writes": lost_writes}
        case ["cancelled"]:
            return {"status": "cancelled"}
        case ["notification", kind, key, index, changes]:
            return {"status": get_constant_name("NotificationKind", kind), "key": decode_bytes(key),
                    "index": index, "changes": [
                        [get_constant_name("ChangeKind", change_kind), decode_bytes(field),
                         decode_bytes(value), int(integer), decode_score(score)]
                        for change_kind, field, value, integer, score in changes]}
        case ["lost", session, lost_writes]:
            return {"report": "lost", "session": session, "lost_writes": lost_writes}
        case ["resolved", session, outcome]:
            return {"report": "resolved", "session": session} | decode_response(outcome)
        case ["warning", message]:
            return {"report": "warning", "message": decode_bytes(message)}
    return response


class Driver:
    def __init__(self, command, error_path):
        self.error_path = error_path
        with error_path.open("w") as error_file:
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                            stderr=error_file)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.process.kill()
        self.process.communicate()
        print(self.error_path.read_text(errors="replace"), end="", file=sys.stderr)

    def run_command(self, *words, timeout_seconds=RESPONSE_TIMEOUT_SECONDS):
        self.process.stdin.write(" ".join(map(str, words)).encode() + b"\n")
        self.process.stdin.flush()
        if not select.select([self.process.stdout], [], [], timeout_seconds)[0]:
            raise TimeoutError(f"the driver has not answered the command {words[0]}")
        line = self.process.stdout.readline()
        if not line:
            raise EOFError(f"the driver has exited in the command {words[0]}")
        return decode_response(json.loads(line))

    def open_client(self, config, timeout_ms=30_000, max_pending=100_000, credentials="",
                    callbacks="record"):
        return self.run_command("open", encode_argument(str(config)), timeout_ms, max_pending,
                                encode_argument(str(credentials)), callbacks)

    def get_reports(self):
        return [*map(decode_response, self.run_command("reports"))]

    def wait_for_exit(self):
        """Ends the input, and returns the exit status."""
        self.process.communicate(timeout=RESPONSE_TIMEOUT_SECONDS)
        self.process.stdin = self.process.stdout = None
        return self.process.returncode
