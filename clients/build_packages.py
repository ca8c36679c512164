#!/usr/bin/env python3
"""Builds the packages of the C#, Go, Java and Node clients. Each one carries libtandemkv.so."""

import argparse
import json
import platform
import re
import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

CLIENTS_DIRECTORY = Path(__file__).resolve().parent
ROOT_DIRECTORY = CLIENTS_DIRECTORY.parent
VERSION = re.findall(r"project\(tandemkv VERSION (\S+)",
                     (ROOT_DIRECTORY / "CMakeLists.txt").read_text())[0]
SHARED_OBJECT_NAME = "libtandemkv.so.0"


def run_command(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True)


def copy_library(library: Path, destination: Path) -> Path:
    destination.parent.mkdir(parents=True, exist_ok=True)
    run_command("strip", "--strip-unneeded", "-o", destination, library)
    return destination


def find_include_directory(program: str) -> Path:
    """Returns the directory with the headers of the toolchain that program belongs to."""
    path = shutil.which(program)
    if path is None:
        raise SystemExit(f"{program} is not on PATH; run scripts/install-packages clients")
    return Path(path).resolve().parents[1] / "include"


def compile_adapter(source: Path, library: Path, output: Path, *include_directories: Path) -> None:
    run_command("cc", "-std=gnu11", "-O2", "-Wall", "-shared", "-fPIC", "-s", "-Wl,-rpath,$ORIGIN",
                *(f"-I{path}" for path in (ROOT_DIRECTORY / "include", *include_directories)),
                source, library, "-o", output)


def write_tarball(directory: Path, name: str, output: Path) -> None:
    with tarfile.open(output, "w:gz", compresslevel=6) as archive:
        archive.add(directory, name)


def build_dotnet(library: Path, work_directory: Path, output_directory: Path) -> None:
    source_directory = CLIENTS_DIRECTORY / "dotnet"
    package = work_directory / "package"
    assembly = package / "lib/netstandard2.1/TandemKV.dll"
    assembly.parent.mkdir(parents=True)
    version_file = work_directory / "Version.cs"
    version_file.write_text(f'[assembly: System.Reflection.AssemblyVersion("{VERSION}")]\n')
    # CS1591 asks for a comment on every public member.
    run_command("mcs", "-target:library", "-langversion:7.2", "-optimize", "-warnaserror",
                "-nowarn:1591", f"-doc:{assembly.with_suffix('.xml')}",
                f"-out:{work_directory / assembly.name}", version_file,
                *sorted((source_directory / "TandemKV").glob("*.cs")))
    run_command("mcs", "-r:/usr/lib/mono-cecil/Mono.Cecil.dll",
                f"-out:{work_directory}/Retarget.exe", source_directory / "Retarget.cs")
    run_command("mono", work_directory / "Retarget.exe", work_directory / assembly.name, assembly)
    architecture = {"x86_64": "x64", "aarch64": "arm64"}[platform.machine()]
    copy_library(library, package / f"runtimes/linux-{architecture}/native/libtandemkv.so")
    (package / "TandemKV.nuspec").write_text(
        (source_directory / "TandemKV.nuspec").read_text().replace("$version$", VERSION))
    shutil.move(shutil.make_archive(str(package), "zip", package),
                output_directory / f"TandemKV.{VERSION}.nupkg")


def build_go(library: Path, work_directory: Path, output_directory: Path) -> None:
    package = shutil.copytree(CLIENTS_DIRECTORY / "go", work_directory / "package")
    copy_library(library, package / "lib" / SHARED_OBJECT_NAME)
    write_tarball(package, "tandemkv-go", output_directory / f"tandemkv-go-{VERSION}.tar.gz")


def build_java(library: Path, work_directory: Path, output_directory: Path) -> None:
    source_directory = CLIENTS_DIRECTORY / "java"
    package = work_directory / "package"
    run_command("javac", "--release", "17", "-d", package,
                *sorted(source_directory.rglob("*.java")))
    headers = find_include_directory("javac")
    compile_adapter(source_directory / "tandemkv_jni.c",
                    copy_library(library, package / "tandemkv" / SHARED_OBJECT_NAME),
                    package / "tandemkv/libtandemkv_jni.so", headers, headers / "linux")
    manifest = work_directory / "manifest"
    manifest.write_text(f"Automatic-Module-Name: tandemkv\nImplementation-Version: {VERSION}\n")
    run_command("jar", "--create", "--file", output_directory / f"tandemkv-{VERSION}.jar",
                "--manifest", manifest, "-C", package, ".")


def build_node(library: Path, work_directory: Path, output_directory: Path) -> None:
    source_directory = CLIENTS_DIRECTORY / "node"
    package = shutil.copytree(source_directory, work_directory / "package",
                              ignore=shutil.ignore_patterns("src", "node_modules"))
    compile_adapter(source_directory / "src/addon.c",
                    copy_library(library, package / "lib" / SHARED_OBJECT_NAME),
                    package / "lib/tandemkv.node", find_include_directory("node") / "node")
    manifest = json.loads((package / "package.json").read_text()) | {"version": VERSION}
    (package / "package.json").write_text(json.dumps(manifest, indent=2) + "\n")
    write_tarball(package, "package", output_directory / f"tandemkv-{VERSION}.tgz")


BUILD_FUNCTIONS = {"dotnet": build_dotnet, "go": build_go, "java": build_java, "node": build_node}


def build_package(name: str, library: Path, output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as work_directory:
        BUILD_FUNCTIONS[name](library, Path(work_directory), output_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--library", type=Path, default=Path("build/lib/libtandemkv.so"))
    parser.add_argument("--output-directory", type=Path, default=Path("dist"))
    parser.add_argument("--packages", nargs="+", choices=BUILD_FUNCTIONS, default=BUILD_FUNCTIONS)
    options = parser.parse_args()
    for name in options.packages:
        build_package(name, options.library, options.output_directory)


if __name__ == "__main__":
    main()
