"""Checks that the relative links in the repository's Markdown files resolve, with their anchors."""

import os
import re
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote

REPOSITORY_PATH = Path(__file__).parents[2]


def test_repository_has_no_broken_link() -> None:
    paths = list(find_markdown_files(REPOSITORY_PATH))
    assert REPOSITORY_PATH / "docs/concepts.md" in paths
    broken_links = [f"{path}: {link}" for path in paths for link in list_broken_links(path)]
    assert not broken_links, "\n".join(broken_links)


def test_missing_file_and_anchor_are_reported(tmp_path: Path) -> None:
    path = tmp_path / "page.md"
    path.write_text(
        "# The `run_to_step` call\n"
        "[valid](page.md#the-run_to_step-call) [external](https://example.org) `code[0](x)`\n"
        "```sh\n# Comment\n```\n"
        "[no heading](#comment) [`no file`](absent.md)\n"
    )
    assert list_broken_links(path) == ["#comment", "absent.md"]


def find_markdown_files(root: Path) -> Iterator[Path]:
    for directory, directory_names, file_names in os.walk(root):
        # Build directories and virtual environments have other projects' files.
        is_benchmark_build = Path(directory) == root / "benchmarks/build"
        if is_benchmark_build or {"CACHEDIR.TAG", "pyvenv.cfg"} & set(file_names):
            directory_names.clear()
            continue
        directory_names[:] = [
            name for name in directory_names if name != "target" and not name.startswith(".")
        ]
        yield from (Path(directory, name) for name in file_names if name.endswith(".md"))


def list_broken_links(path: Path) -> list[str]:
    text = re.sub(r"`[^`\n]*`", "", read_without_code_blocks(path))
    links = re.findall(r"\]\(([^)\s]+)\)", text)
    return [link for link in links if ":" not in link and not is_valid_link(path, link)]


def is_valid_link(source_path: Path, link: str) -> bool:
    relative_path, _, anchor = unquote(link).partition("#")
    target_path = source_path.parent / relative_path if relative_path else source_path
    if anchor and target_path.suffix == ".md" and target_path.exists():
        return anchor in list_anchors(target_path)
    return target_path.exists()


def list_anchors(path: Path) -> list[str]:
    """Returns the anchor that GitHub derives from each heading."""
    headings = re.findall(r"^#+ (.*)", read_without_code_blocks(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def read_without_code_blocks(path: Path) -> str:
    return re.sub(r"(?ms)^ *```.*?^ *```", "", path.read_text())
