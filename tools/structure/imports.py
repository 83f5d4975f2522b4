"""Builds the graph of imports between the source files of one crate.

A file imports another if it names an item that the other defines, in a `use` declaration or in an
inline path. Re-exports are followed to the definition, and are not imports themselves.
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

ModulePath = tuple[str, ...]

COMMENT_OR_LITERAL = re.compile(
    r"""//[^\n]*|/\*.*?\*/|\br(\#*)".*?"\1|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])'""", re.DOTALL
)
TEST_MODULE = re.compile(
    r"^#\[cfg\([^\n]*\btest\b[^\n]*\nmod \w+ \{$.*?^\}$", re.DOTALL | re.MULTILINE
)
USE_DECLARATION = re.compile(r"(\bpub(?:\([^)]*\))? )?\buse ([^;<]+);")
INLINE_PATH = re.compile(r"(?<![:\w])(?<!pub\(in )\w+(?:::\w+)+")
USE_TREE_TOKEN = re.compile(r"\w+ as \w+|\w+|[*{},]")


@dataclass
class Module:
    file: Path
    code: str
    """The source without comments, literals and unit tests."""
    bindings: dict[str, ModulePath] = field(default_factory=dict)
    """The path that each `use` declaration binds to a name."""
    used_paths: list[ModulePath] = field(default_factory=list)


def expand_use_tree(tree: str) -> Iterator[tuple[str, ModulePath]]:
    """Yields the name and the path of each leaf of `tree`, such as `a::{b, c as d}`."""
    prefixes: list[ModulePath] = [()]
    path: ModulePath = ()
    alias = ""
    for token in [*USE_TREE_TOKEN.findall(tree), ","]:
        if token == "{":
            prefixes.append(path)
        elif token in ",}":
            if path != prefixes[-1]:
                leaf = path[:-1] if path[-1] == "self" else path
                yield alias or leaf[-1], leaf
            if token == "}":
                prefixes.pop()
            path, alias = prefixes[-1], ""
        else:
            name, _, alias = token.partition(" as ")
            path += (name,)


def parse_module(file: Path) -> Module:
    module = Module(file, TEST_MODULE.sub("", COMMENT_OR_LITERAL.sub("", file.read_text())))
    body = USE_DECLARATION.sub("", module.code)
    for visibility, tree in USE_DECLARATION.findall(module.code):
        for name, path in expand_use_tree(tree):
            module.bindings[name] = path
            if not visibility or re.search(rf"(?<!mod )\b{re.escape(name)}\b", body):
                module.used_paths.append(path)
    module.used_paths += (tuple(path.split("::")) for path in INLINE_PATH.findall(body))
    return module


def load_modules(source_directory: Path) -> dict[ModulePath, Module]:
    modules = {}
    for file in sorted(source_directory.rglob("*.rs")):
        parts = file.relative_to(source_directory).with_suffix("").parts
        is_binary_beside_library = parts == ("main",) and file.with_name("lib.rs").exists()
        if parts[-1] != "tests" and not is_binary_beside_library:
            modules[parts[:-1] if parts[-1] in ("mod", "lib", "main") else parts] = parse_module(
                file
            )
    return modules


def resolve_path(
    modules: dict[ModulePath, Module],
    current: ModulePath,
    path: ModulePath,
    followed: frozenset[tuple[ModulePath, str]] = frozenset(),
) -> ModulePath | None:
    """Returns the module that is or defines `path`, or `None` for a path outside the crate.

    `followed` has the bindings that led here, because one can name a crate of its own name.
    """
    for index, segment in enumerate(path):
        binding = modules[current].bindings.get(segment)
        if segment == "crate":
            current = ()
        elif segment == "super":
            current = current[:-1]
        elif (*current, segment) in modules:
            current = (*current, segment)
        elif binding and (current, segment) not in followed:
            target = binding + path[index + 1 :]
            return resolve_path(modules, current, target, followed | {(current, segment)})
        elif segment != "self":
            return current if index > 0 else None
    return current


def build_import_graph(modules: dict[ModulePath, Module]) -> dict[Path, set[Path]]:
    graph = {}
    for current, module in modules.items():
        targets = {resolve_path(modules, current, path) for path in module.used_paths}
        graph[module.file] = {
            modules[target].file for target in targets if target not in (None, current)
        }
    return graph


def find_cycles(graph: dict[Path, set[Path]]) -> set[frozenset[Path]]:
    """Returns the strongly connected components of `graph` that have several files."""
    reachable = {file: set(imports) for file, imports in graph.items()}
    for intermediate, imports in reachable.items():
        for files in reachable.values():
            if intermediate in files:
                files |= imports
    return {
        frozenset(other for other in files if file in reachable[other])
        for file, files in reachable.items()
        if file in files
    }
