"""Checks the links of all Markdown files, and runs the tutorial as it is written."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CODE_BLOCK = re.compile(r"^```(\w*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)


def read_prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text())


def find_anchors(page: Path) -> set[str]:
    """Return the anchors that GitHub derives from the headings of `page`."""
    headings = re.findall(r"^#+ (.*)$", read_prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def find_broken_links(page: Path) -> Iterator[str]:
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page)):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in find_anchors(target)):
            yield f"{page.relative_to(ROOT)}: {link}"


def test_every_link_has_its_file_and_anchor() -> None:
    directories = ["bindings", "crates", "docs", "examples", "journal", "tools"]
    pages = [*ROOT.glob("*.md")]
    pages += [page for name in directories for page in (ROOT / name).rglob("*.md")]
    assert [link for page in pages for link in find_broken_links(page)] == []


def test_tutorial_prints_the_same_energy_with_and_without_failures(tmp_path: Path) -> None:
    blocks: dict[str, str] = {}
    for language, code in CODE_BLOCK.findall((ROOT / "docs/tutorial.md").read_text()):
        blocks[language] = blocks.get(language, "") + code
    (tmp_path / "heat.py").write_text(blocks["python"])
    try:
        output = subprocess.check_output(["bash", "-ec", blocks["sh"]], cwd=tmp_path, text=True)
    finally:
        subprocess.run(["tuplelog", "local", "stop", "--dir", tmp_path / "cluster"], check=True)
    assert output.count(blocks[""]) == 2, output
    assert re.search(r"starts at step [1-9]", output), output
