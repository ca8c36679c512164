"""Runs the examples of docs/clients.md as written, in empty directories outside the checkout."""

import re
import shutil
import subprocess
import tomllib

import pytest
from cluster_fixtures import BIN_DIRECTORY
from driver import PACKAGES, ROOT_DIRECTORY, build_package, make_tool_environment, select_languages

LIBRARY = BIN_DIRECTORY.parent / "lib/libtandemkv.so"
# The first line of each code block is a comment with its title.
CODE_BLOCKS = {title: code for code, title in re.findall(
    r"(?s)```\w+\n((?://|#) (.*?)\n.*?)```", (ROOT_DIRECTORY / "docs/clients.md").read_text())}
EXAMPLES = [("dotnet", "Program.cs", ".NET"), ("mono", "Program.cs", "Mono"),
            ("go", "main.go", "Go from dist/"), ("go", "main.go", "Go from git"),
            ("java", "Game.java", "Java"), ("node", "game.mjs", "Node")]


def create_repository(directory):
    """Commits the working tree's module, since the tests also run without a git checkout."""
    shutil.copytree(ROOT_DIRECTORY / "clients/go", directory / "clients/go")
    subprocess.run("git init -q && git add . && git -c user.name=test -c user.email=test@localhost"
                   " commit -qm module", shell=True, cwd=directory, check=True)
    return directory.as_uri()


@pytest.mark.parametrize("language, file_name, title", [
    example for example in EXAMPLES if example[0] in select_languages("mono go java node")])
def test_example_runs_as_written(make_cluster, tmp_path, language, file_name, title):
    config = tomllib.loads(make_cluster("--nodes", "1", "--shards", "8").config_path.read_text())
    environment = make_tool_environment(tmp_path) | {"CONFIG": config["nodes"][0]["address"]}
    if title == "Go from git":
        git_config = tmp_path / "git-config"
        git_config.write_text('[protocol]\nallow = never\n[protocol "file"]\nallow = always\n')
        environment |= {"URL": create_repository(tmp_path / "repository"),
                        "LIBRARY_PATH": str(LIBRARY.parent), "LD_LIBRARY_PATH": str(LIBRARY.parent),
                        "GIT_CONFIG_GLOBAL": str(git_config)}
    else:
        build_package(PACKAGES[language], LIBRARY, tmp_path / "dist")
        environment["DIST"] = str(tmp_path / "dist")
    project = tmp_path / "project"
    project.mkdir()
    (project / file_name).write_text(CODE_BLOCKS[file_name])
    output = subprocess.check_output(["sh", "-ec", CODE_BLOCKS[title]], cwd=project,
                                     env=environment, text=True)
    assert output.splitlines()[-1] == "coins=20 repeat=true"


def test_library_needs_only_the_c_runtime_and_openssl():
    headers = subprocess.check_output(["objdump", "--private-headers", LIBRARY], text=True)
    names = set(re.findall(r"NEEDED +(\w+)", headers))
    assert names - {"ld", "libm"} == {"libc", "libcrypto", "libssl"}


def test_generated_files_are_current():
    subprocess.run(["python3", "-B", ROOT_DIRECTORY / "clients/generator/generate.py", "--check"],
                   check=True)
