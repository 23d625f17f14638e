"""The breakdown of a benchmark's time weights the samples of each machine by their overlap with an interval."""

import subprocess
import sys

from process_support import ROOT


def run_script(name, *arguments):
    command = [sys.executable, "-m", f"bench.{name}", *map(str, arguments)]
    return subprocess.run(command, cwd=ROOT, capture_output=True, text=True)


def test_sample_counts_in_proportion_to_its_overlap(tmp_path):
    path = tmp_path / "samples.jsonl"
    path.write_text(
        '{"begin": 0, "end": 2, "increments": {"sent_mb": 20}}\n{"begin": 2, "end": 4, "increments": {"sent_mb": 80}}\n'
    )
    result = run_script("time_breakdown", "--begin", 1, "--end", 4, path)
    assert result.stdout.splitlines()[1].split() == ["sent_mb", "30.00", "30.00", "30.00"]
    result = run_script("time_breakdown", "--begin", 5, "--end", 6, path)
    assert result.returncode != 0 and "no sample lies between" in result.stderr


def test_breakdown_reads_output_of_sampler(tmp_path):
    path = tmp_path / "samples.jsonl"
    path.write_text(run_script("machine_sampler", "--interval", 0.2, "--duration", 0.4).stdout)
    assert "cpu:" in run_script("time_breakdown", "--begin", 0, "--end", 4e9, path).stdout
