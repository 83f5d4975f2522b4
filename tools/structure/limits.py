"""The limits on the structure of one crate."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from tools.structure.imports import build_import_graph, find_cycles, load_modules

MAX_CYCLE_FILE_COUNT = 3
MAX_IMPL_FILE_COUNT = 5
FACADE_TYPES = ("Api", "Replica", "Replicator")

IMPL_HEADER = re.compile(r"^impl\b(?:[^{]* for|<[^{]*?>)? (?:\w+::)*(\w+)", re.MULTILINE)


def list_violations(source_directory: Path) -> Iterator[str]:
    def join_names(files: Iterable[Path]) -> str:
        return ", ".join(sorted(str(file.relative_to(source_directory)) for file in files))

    crate, modules = source_directory.parent.name, load_modules(source_directory)
    for cycle in find_cycles(build_import_graph(modules)):
        if len(cycle) > MAX_CYCLE_FILE_COUNT:
            yield (
                f"{crate}: {len(cycle)} files import each other, but at most "
                f"{MAX_CYCLE_FILE_COUNT} may; move what they share to a file that imports none of "
                f"them: {join_names(cycle)}"
            )
    impl_files = defaultdict(set)
    for module in modules.values():
        for type_name in IMPL_HEADER.findall(module.code):
            impl_files[type_name].add(module.file)
    for type_name in FACADE_TYPES:
        if len(files := impl_files[type_name]) > MAX_IMPL_FILE_COUNT:
            yield (
                f"{crate}: {type_name} has impl blocks in {len(files)} files, but at most "
                f"{MAX_IMPL_FILE_COUNT} may; give the new logic a type of its own: "
                f"{join_names(files)}"
            )
