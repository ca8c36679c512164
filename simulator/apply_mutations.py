#!/usr/bin/env python3
"""Copies src/ for the simulator's build, and inserts the mutations of simulator/mutations/.

Each mutated expression or statement becomes a branch on IS_MUTATED(name), so that one program holds
all mutations. It also writes the names of the mutations and of the COVER_BRANCH calls as C++ lists.
Without --output-directory it only checks that every snippet matches.
docs/testing.md describes the format of the lists.
"""

import argparse
import dataclasses
import os
import re
import sys
import tomllib
from collections import defaultdict
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
TOKEN_PATTERN = re.compile(
    r"""//[^\n]*|/\*.*?\*/|"(?:\\.|[^"\\\n])*"|'(?:\\.|[^'\\\n])*'|\d[\w']*|\w+|\S""", re.DOTALL)
BRANCH_PATTERN = re.compile(r'^[^/\n]*COVER_BRANCH\(\s*"([^"]+)"', re.MULTILINE)


class MutationError(Exception):
    pass


@dataclasses.dataclass(frozen=True)
class Mutation:
    list_path: Path
    name: str
    file: str
    snippet: str
    replacement: str
    prefix: str = ""
    suffix: str = ""

    def make_error(self, problem: str) -> MutationError:
        return MutationError(f"{self.list_path}: error: mutation {self.name}: {problem}")

    def get_enclosing_code(self) -> tuple[str, str]:
        """Returns the code to insert before and after the snippet. It has no line break."""
        condition = f'IS_MUTATED("{self.name}")'
        replacement = " ".join(self.replacement.split())
        if not replacement or replacement.endswith(";"):
            return f"{{ if ({condition}) {{ {replacement} }} else {{ ", " } }"
        return f"({condition} ? ({replacement}) : (", "))"


def find_tokens(code: str) -> list[re.Match[str]]:
    return [token for token in TOKEN_PATTERN.finditer(code) if token[0][:2] not in ("//", "/*")]


def split_tokens(code: str) -> list[str]:
    return [token[0] for token in find_tokens(code)]


def find_snippet(mutation: Mutation, tokens: list[re.Match[str]]) -> tuple[int, int]:
    """Returns the start and end offsets of the snippet in the file that tokens came from."""
    prefix, snippet = split_tokens(mutation.prefix), split_tokens(mutation.snippet)
    if not snippet:
        raise mutation.make_error("the snippet is empty")
    expected = prefix + snippet + split_tokens(mutation.suffix)
    actual = [token[0] for token in tokens]
    indexes = [index + len(prefix) for index, token in enumerate(actual)
               if token == expected[0] and actual[index:index + len(expected)] == expected]
    if len(indexes) != 1:
        code = " ".join(f"{mutation.prefix} {mutation.snippet} {mutation.suffix}".split())
        advice = "add a prefix or suffix" if indexes else "update the entry to the new code"
        raise mutation.make_error(
            f"src/{mutation.file} has {len(indexes)} matches instead of 1 ({advice}): {code}")
    return tokens[indexes[0]].start(), tokens[indexes[0] + len(snippet) - 1].end()


def insert_mutations(code: str, mutations: list[Mutation], errors: list[MutationError]) -> str:
    """Returns code with its line numbers unchanged. One snippet may contain another."""
    tokens = find_tokens(code)
    ranges = []
    for mutation in mutations:
        try:
            ranges.append((*find_snippet(mutation, tokens), mutation))
        except MutationError as error:
            errors.append(error)
    ranges.sort(key=lambda item: (item[0], -item[1]))
    openings: dict[int, str] = defaultdict(str)
    closings: dict[int, str] = defaultdict(str)
    for start, end, mutation in ranges:
        errors += [mutation.make_error(f"the snippet partly overlaps that of {other.name}")
                   for other_start, other_end, other in ranges
                   if other_start < start < other_end < end]
        opening, closing = mutation.get_enclosing_code()
        openings[start] += opening
        closings[end] = closing + closings[end]
    for offset in sorted({*openings, *closings}, reverse=True):
        code = code[:offset] + closings[offset] + openings[offset] + code[offset:]
    return code


def read_mutations(list_directory: Path, errors: list[MutationError]) -> list[Mutation]:
    mutations = []
    for path in sorted(list_directory.glob("*.toml")):
        try:
            mutations += [Mutation(path, **entry)
                          for entry in tomllib.loads(path.read_text()).get("mutation", [])]
        except (tomllib.TOMLDecodeError, TypeError) as error:
            errors.append(MutationError(f"{path}: error: {error}"))
    return mutations


def write_if_changed(path: Path, text: str) -> None:
    """Keeps the modification time of an unchanged file, so that it is not compiled again."""
    if not path.exists() or path.read_text() != text:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)


def format_names(names: set[str]) -> str:
    return "".join(f'"{name}",\n' for name in sorted(names))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--root-directory", type=Path, default=ROOT_DIRECTORY)
    parser.add_argument("--output-directory", type=Path)
    arguments = parser.parse_args()
    source_directory = arguments.root_directory / "src"
    sources = {str(path.relative_to(source_directory)): path.read_text()
               for path in source_directory.rglob("*") if path.suffix in (".h", ".cc")}

    errors: list[MutationError] = []
    mutations = read_mutations(arguments.root_directory / "simulator/mutations", errors)
    errors += [mutation.make_error(f"src/{mutation.file} does not exist")
               for mutation in mutations if mutation.file not in sources]
    copies = dict(sources)
    for file in sorted({mutation.file for mutation in mutations} & set(sources)):
        copies[file] = '#include "simulator/mutation_switch.h"\n#line 1\n' + insert_mutations(
            sources[file], [mutation for mutation in mutations if mutation.file == file], errors)
    if errors:
        print(*errors, sep="\n", file=sys.stderr)
        return 1
    if arguments.output_directory is None:
        return 0

    for file, code in copies.items():
        # Diagnostics name the original. The path is relative, so that checkouts share a compiler
        # cache.
        original_path = os.path.relpath(source_directory / file)
        write_if_changed(arguments.output_directory / file, f'#line 1 "{original_path}"\n{code}')
    for path in arguments.output_directory.rglob("*.h"):
        if str(path.relative_to(arguments.output_directory)) not in copies:
            path.unlink()
    write_if_changed(arguments.output_directory / "mutation_names.inc",
                     format_names({mutation.name for mutation in mutations}))
    write_if_changed(arguments.output_directory / "branch_names.inc", format_names(
        {name for code in sources.values() for name in BRANCH_PATTERN.findall(code)}))
    return 0


if __name__ == "__main__":
    sys.exit(main())
