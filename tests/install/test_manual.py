"""What the docs cite exists: pages, headings, installed files and the tests of known issues."""
import os
import re
import sys
from pathlib import Path

from program import SOURCE, ProgramTest

EXPECTED_FAILURE = r"\b(?:(?:KnownIssue|Limit)[A-Z]|test_known_issue_)\w+"


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def broken_links(pages: list[Path]) -> list[str]:
    broken = []
    for page in pages:
        for file, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
            target = page.parent / file if file else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.name}: {file}#{anchor}")
    return broken


class Manual(ProgramTest):
    def test_every_link_leads_to_a_page_and_a_heading(self) -> None:
        self.assertEqual(broken_links([*SOURCE.glob("*.md"), *SOURCE.glob("docs/*.md"),
                                       *SOURCE.glob("journal/**/*.md")]), [])

    def test_the_installed_pages_cite_only_what_is_installed(self) -> None:
        self.call("cmake", "--install", os.environ["PUNCTUAL_BUILD"], "--prefix", "prefix")
        shared = self.scratch / "prefix/share/punctual"
        pages = list(self.scratch.glob("prefix/share/doc/punctual/**/*.md"))
        self.assertIn("planning.md", [page.name for page in pages])
        self.assertEqual(broken_links(pages), [])
        path = r"(?<![\w/-])(?:build|examples|journal|plants|src|tests|tools)/[\w./-]*\w"
        header = r"(?<![\w/])punctual/[\w/]+\.hpp"
        self.assertEqual([f"{page.name}: {cited}"
                          for page in pages for pattern, root in ((path, shared), (header, shared / "../../include"))
                          for cited in re.findall(pattern, page.read_text()) if not (root / cited).exists()], [])
        self.call(sys.executable, shared / "tools/make_plant.py", "line", "line")
        self.punctual("check", "line")


class KnownIssues(ProgramTest):
    def setUp(self) -> None:
        self.page = (SOURCE / "docs/known-issues.md").read_text()

    def test_the_page_names_every_expected_failure_and_no_other(self) -> None:
        tests = {name for pattern in ("tests/**/*.cpp", "tests/**/*.py") for file in SOURCE.glob(pattern)
                 for name in re.findall(rf"(?:^TEST\w*\(\w+,\s*|def )({EXPECTED_FAILURE})", file.read_text(), re.M)}
        self.assertEqual(set(re.findall(EXPECTED_FAILURE, self.page)), tests)

    def test_every_line_names_a_test(self) -> None:
        self.assertEqual([line for line in self.page.splitlines()
                          if line.startswith("- ") and not re.search(EXPECTED_FAILURE, line)], [])
