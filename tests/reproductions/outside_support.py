"""One-node clusters and a mock S3 server on loopback.

The scripts use the 20 ports from BASE_PORT on. TMPDIR holds the data.
"""

import base64
import contextlib
import hashlib
import hmac
import http.server
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import threading
import urllib.parse

sys.dont_write_bytecode = True
PROJECT_DIRECTORY = pathlib.Path(os.environ.get("PROJECT_DIRECTORY", ".")).resolve()
sys.path[:0] = [str(PROJECT_DIRECTORY / "tests" / name) for name in ("reproductions", "support")]
from report_support import (BASE_PORT, BINARY, BUILD_DIRECTORY, Client, Request,  # noqa: E402,F401
                            TandemKVError, report_result, try_request, wait_until)

os.environ["TANDEMKV_BIN_DIRECTORY"] = str(BINARY.parent)
from archive_times import parse_cuts  # noqa: E402
from cluster_fixtures import Cluster  # noqa: E402

IS_CONTROL = "--control" in sys.argv
BUCKET_URL = "s3://bucket/game"
SECRET_KEY = "test/secret+value"


class Scenario(contextlib.ExitStack):
    """Owns a temporary directory, and the clusters and processes that it has started."""

    def __init__(self):
        super().__init__()
        self.directory = pathlib.Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.environment = dict(os.environ)
        self.cluster_count = 0

    def start_cluster(self, *options, environment=None):
        cluster = Cluster(self.directory / f"cluster-{self.cluster_count}")
        cluster.environment.update(environment or {})
        self.callback(cluster._runtime_owner.cleanup)
        self.callback(cluster.signal_nodes, signal.SIGKILL)
        self.cluster_count += 1
        result = self.run_command(
            "cluster", "start", "--data-directory", cluster.directory, "--nodes", "1", "--shards",
            "2", "--base-port", str(BASE_PORT + 2 * self.cluster_count),
            "--set", "settings.wal_segment_bytes=1MiB", "--set", "settings.memory_bytes=512MiB",
            *options, environment=cluster.environment)
        assert result.returncode == 0, result.stderr
        return cluster

    def start_process(self, log_name, *arguments, environment=None):
        with open(self.directory / log_name, "a") as log_file:
            process = subprocess.Popen([BINARY, *arguments], stdout=log_file, stderr=log_file,
                                       env={**self.environment, **(environment or {})})
        self.callback(stop_process, process)
        return process

    def start_archiver(self, cluster, url, log_name="archiver.log", environment=None):
        return self.start_process(log_name, "archive", "run", url, "--config", cluster.config_path,
                                  environment=environment)

    def read_last_log_line(self, log_name="archiver.log"):
        return ["", *(self.directory / log_name).read_text().splitlines()][-1]

    def run_command(self, *arguments, environment=None):
        return subprocess.run([BINARY, *arguments], capture_output=True, text=True, timeout=90,
                              env={**self.environment, **(environment or {})}, check=False)

    def get_last_cut(self, url):
        cuts = parse_cuts(self.run_command("archive", "status", url).stdout)
        return cuts[1][1] if cuts else 0

    def wait_for_new_cuts(self, url, cut_count=1, timeout_seconds=30):
        expected_cut = self.get_last_cut(url) + cut_count
        return wait_until(lambda: self.get_last_cut(url) >= expected_cut, timeout_seconds)

    def start_bucket(self):
        bucket = MockBucket(("127.0.0.1", BASE_PORT + 19), BucketRequestHandler)
        threading.Thread(target=bucket.serve_forever, daemon=True).start()
        self.environment.update(
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{BASE_PORT + 19}", AWS_REGION="us-east-1",
            AWS_ACCESS_KEY_ID="first-key", AWS_SECRET_ACCESS_KEY=SECRET_KEY,
            AWS_SESSION_TOKEN="token/with+signs=" * 60, no_proxy="*")
        return bucket

    def compile_shim(self, source):
        path = self.directory / "shim.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", path, "-x", "c", "-", "-ldl"],
                       input=source, text=True, check=True)
        return str(path)


def stop_process(process):
    process.kill()
    process.wait()


def write_field(cluster, key, value):
    with Client(cluster.config_path) as client:
        return try_request(client, Request(timeout=3).set_field(key, "value", value))


def make_error_reply(status, code):
    return status, {}, f"<Error><Code>{code}</Code><Message>mock</Message></Error>".encode()


class MockBucket(http.server.ThreadingHTTPServer):
    """It verifies each SigV4 signature. A listing starts with an empty page, has two names in each
    further page, and has continuation tokens with '+', '/' and '='."""

    daemon_threads = True

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.lock = threading.Lock()
        self.objects = {}
        self.noncurrent_objects = None  # A dictionary enables versioning.
        self.intercept_request = lambda request: None  # A result replaces the reply.

    def handle_error(self, *_):
        """A client may close its connection at any time."""

    def list_objects(self, query):
        prefix, token = query.get("prefix", ""), query.get("continuation-token")
        previous_name = base64.b64decode(token[3:]).decode() if token else ""
        names = sorted({prefix + "".join(key[len(prefix):].partition("/")[:2])
                        for key in self.objects if key.startswith(prefix)})
        names = [name for name in names if name > previous_name]
        page = names[:2] if token else []
        body = "".join(f"<CommonPrefixes><Prefix>{name.replace('/', '&#47;')}</Prefix>"
                       "</CommonPrefixes>" if name.endswith("/")
                       else f"<Contents><Key>{name}</Key></Contents>" for name in page)
        is_truncated = len(page) < len(names)
        next_token = "+/=" + base64.b64encode("".join(page[-1:]).encode()).decode()
        return 200, {}, (
            '<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">'
            f"<IsTruncated>{str(is_truncated).lower()}</IsTruncated>{body}"
            + f"<NextContinuationToken>{next_token}</NextContinuationToken>" * is_truncated
            + "</ListBucketResult>").encode()

    def execute_request(self, request):
        key = request.key
        if not key:
            return self.list_objects(request.query)
        if request.command == "PUT":
            if key in self.objects and request.headers["If-None-Match"] == "*":
                return make_error_reply(412, "PreconditionFailed")
            self.objects[key] = request.body
            return 200, {}, b""
        if request.command == "DELETE":
            body = self.objects.pop(key, b"")
            if self.noncurrent_objects is None:
                return 204, {}, b""
            self.noncurrent_objects[key] = body
            return 204, {"x-amz-delete-marker": "true", "x-amz-version-id": "1"}, b""
        if key not in self.objects:
            return make_error_reply(404, "NoSuchKey")
        if not request.headers["Range"]:
            return 200, {}, self.objects[key]
        first_offset, last_offset = map(int, request.headers["Range"][6:].split("-"))
        return 206, {}, self.objects[key][first_offset:last_offset + 1]


class BucketRequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def has_valid_signature(self, path):
        fields = dict(field.strip().split("=", 1)
                      for field in self.headers["Authorization"].split(" ", 1)[1].split(","))
        self.access_key_id, scope = fields["Credential"].split("/", 1)
        signed_names = fields["SignedHeaders"].split(";")
        body_hash = hashlib.sha256(self.body).hexdigest()
        canonical_request = "\n".join([
            self.command, urllib.parse.quote(urllib.parse.unquote(path)),
            urllib.parse.urlencode(sorted(self.query.items()), quote_via=urllib.parse.quote),
            "".join(f"{name}:{self.headers[name].strip()}\n" for name in sorted(signed_names)),
            ";".join(sorted(signed_names)), body_hash])
        digest = ("AWS4" + SECRET_KEY).encode()
        for text in [*scope.split("/"), "\n".join([
                "AWS4-HMAC-SHA256", self.headers["x-amz-date"], scope,
                hashlib.sha256(canonical_request.encode()).hexdigest()])]:
            digest = hmac.digest(digest, text.encode(), "sha256")
        return (digest.hex() == fields["Signature"]
                and self.headers["x-amz-content-sha256"] == body_hash
                and all(name.lower() in signed_names for name in self.headers
                        if name.lower().startswith("x-amz-")))

    def answer_request(self):
        url = urllib.parse.urlsplit(self.path)
        self.key = url.path.removeprefix("/bucket/")
        self.query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        self.body = self.rfile.read(int(self.headers["Content-Length"] or 0))
        reply = (self.server.intercept_request(self) if self.has_valid_signature(url.path)
                 else make_error_reply(403, "SignatureDoesNotMatch"))
        if reply is None:
            with self.server.lock:
                reply = self.server.execute_request(self)
        status, headers, body = reply
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = answer_request
