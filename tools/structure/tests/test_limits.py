import pytest

from tools.structure.limits import list_violations


def check_crate(tmp_path, files):
    for name, code in files.items():
        path = tmp_path / "src" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(code)
    return list(list_violations(tmp_path / "src"))


def build_chain(last_code):
    """Returns a crate in which `a` imports `b`, `b` imports `c`, and `c` imports `inner/d`."""
    return {
        "lib.rs": "mod a;\nmod b;\nmod c;\nmod inner;\npub use a::A;\npub use inner::D;\n",
        "a.rs": "use crate::b::B;\npub struct A(B);\n",
        "b.rs": "use std::{fmt, io};\nuse super::{c::{self, C as Other}};\npub struct B(Other);\n",
        "c.rs": "pub struct C(crate::D);\n",
        "inner/mod.rs": "mod d;\npub use self::d::D;\n",
        "inner/d.rs": f"pub struct D;\n{last_code}\n",
    }


@pytest.mark.parametrize("code", ["use crate::A;", "fn run(_: super::super::a::A) {}"])
def test_cycle_of_four_files_is_reported(tmp_path, code):
    [violation] = check_crate(tmp_path, build_chain(code))
    assert violation.endswith(": a.rs, b.rs, c.rs, inner/d.rs")


@pytest.mark.parametrize(
    "code",
    [
        "use crate::b::B;",
        "/// See [`crate::A`].",
        'const NAME: &str = "crate::A";',
        "#[cfg(test)]\nmod tests {\n    use crate::A;\n}",
    ],
)
def test_shorter_cycle_and_other_mentions_pass(tmp_path, code):
    assert check_crate(tmp_path, build_chain(code)) == []


def test_facade_may_have_impl_blocks_in_five_files(tmp_path):
    headers = ["impl Api", "impl Debug for Api", "impl<T> From<T> for Api", "impl crate::Api"]
    files = {f"m{index}.rs": f"{header} {{}}\n" for index, header in enumerate(headers)}
    files |= {"lib.rs": "impl Api {}\n", "other.rs": "impl ApiKey {}\nimpl From<Api> for Key {}\n"}
    assert check_crate(tmp_path, files) == []
    [violation] = check_crate(tmp_path, {"sixth.rs": "impl Api {}\n"})
    assert "Api has impl blocks in 6 files" in violation
