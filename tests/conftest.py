"""Where the tests keep their files, and in what order several workers run them. journal/flaky-tests.md"""

import os
import shutil
import tempfile
import zlib
from itertools import groupby

import pytest

from promises.disk import folder_in_memory


def pytest_configure(config):
    """A node rightly refuses payments while its disk stalls, as a disk that many tests share does now and then.

    A test that needs a slow disk makes one. `--basetemp` puts the files on a real disk.
    """
    if not config.option.basetemp and (folder := folder_in_memory()):
        tempfile.tempdir = os.environ["TMPDIR"] = folder


@pytest.fixture
def tmp_path(tmp_path, request):
    """It is emptied unless the test fails. The folder stays, so that no later test gets its name."""
    failures = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)
        tmp_path.mkdir(exist_ok=True)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Spreads each file's tests evenly over the run.

    A worker is given neighbouring tests in batches, so a file of long ones would keep it busy after the others end.
    """
    if not hasattr(config, "workerinput"):
        return
    places = {}
    for path, group in groupby(items, key=lambda item: item.path):
        tests, offset = list(group), zlib.crc32(path.name.encode()) / 2**32
        places |= {test: (number + offset) / len(tests) for number, test in enumerate(tests)}
    items.sort(key=places.get)
