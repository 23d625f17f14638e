"""After a failure, build tillerkv and run scripts/generate_references.py."""

from generate_references import ROOT, generate_command_reference, generate_metric_reference
from process_support import BINARY


def test_command_reference_is_current():
    assert (ROOT / "docs/commands.md").read_text() == generate_command_reference(BINARY)


def test_metric_reference_is_current():
    assert (ROOT / "docs/metrics.md").read_text() == generate_metric_reference()
