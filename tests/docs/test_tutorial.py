import os
import pathlib
import re
import subprocess
import sys

import tillerkv

TUTORIAL_PATH = pathlib.Path(__file__).resolve().parents[2] / "docs/tutorial.md"


def join_code_blocks(language):
    return "".join(re.findall(rf"```{language}\n(.*?)```", TUTORIAL_PATH.read_text(), re.DOTALL))


def test_tutorial_prints_its_documented_output(tmp_path):
    program_path = tmp_path / "game.py"
    program_path.write_text(join_code_blocks("python"))
    environment = os.environ | {"PYTHONPATH": str(pathlib.Path(tillerkv.__file__).parents[1])}
    result = subprocess.run(
        [sys.executable, program_path], env=environment, capture_output=True, text=True, timeout=300
    )
    assert (result.returncode, result.stdout) == (0, join_code_blocks("text")), result.stderr
