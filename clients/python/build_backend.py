"""PEP 517 backend that builds libtandemkv.so with CMake and packs it into a wheel.

It needs no Python package, so that pip's isolated build works without a package index.
The environment variable TANDEMKV_LIBRARY names a prebuilt library to pack instead.
"""

import base64
import hashlib
import os
import subprocess
import sysconfig
import tempfile
import tomllib
import zipfile
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parent


def build_library() -> bytes:
    """Return the contents of libtandemkv.so."""
    if prebuilt_path := os.environ.get("TANDEMKV_LIBRARY"):
        return Path(prebuilt_path).read_bytes()
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(
            ["cmake", "-S", PROJECT_DIRECTORY.parents[1], "-B", directory, "-G", "Ninja",
             "-DTANDEMKV_BUILD_TESTS=OFF", "-DCMAKE_SHARED_LINKER_FLAGS=-s"],
            check=True)
        subprocess.run(
            ["cmake", "--build", directory, "--target", "tandemkv_c",
             "--parallel", str(len(os.sched_getaffinity(0)))],
            check=True)
        return Path(directory, "lib", "libtandemkv.so").read_bytes()


def format_record(path: str, content: bytes) -> str:
    """Return the line of the wheel's RECORD file for path."""
    digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
    return f"{path},sha256={digest},{len(content)}\n"


def build_wheel(wheel_directory: str, config_settings: object = None,
                metadata_directory: object = None) -> str:
    """Write the wheel to wheel_directory and return its file name."""
    project = tomllib.loads((PROJECT_DIRECTORY / "pyproject.toml").read_text())["project"]
    release = f"{project['name']}-{project['version']}"
    tag = "py3-none-" + sysconfig.get_platform().replace("-", "_")
    files = {f"tandemkv/{path.name}": path.read_bytes()
             for path in sorted((PROJECT_DIRECTORY / "tandemkv").iterdir()) if path.is_file()}
    files["tandemkv/libtandemkv.so"] = build_library()
    files[f"{release}.dist-info/METADATA"] = (
        f"Metadata-Version: 2.1\nName: {project['name']}\nVersion: {project['version']}\n"
        f"Summary: {project['description']}\nRequires-Python: {project['requires-python']}\n"
    ).encode()
    files[f"{release}.dist-info/WHEEL"] = (
        f"Wheel-Version: 1.0\nGenerator: build_backend\nRoot-Is-Purelib: false\nTag: {tag}\n"
    ).encode()
    record_path = f"{release}.dist-info/RECORD"
    records = "".join(format_record(path, content) for path, content in files.items())
    files[record_path] = f"{records}{record_path},,\n".encode()

    wheel_name = f"{release}-{tag}.whl"
    with zipfile.ZipFile(Path(wheel_directory, wheel_name), "w", zipfile.ZIP_DEFLATED) as wheel:
        for path, content in files.items():
            wheel.writestr(path, content)
    return wheel_name
