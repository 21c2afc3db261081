"""Whether a program lived to hear that its order was paid. Only an order without its caller's id needs to know.

No write can be atomic with a return. So a locked file lies beside the book from before the order is saved as
finished until its caller has run on for a second, or has ended without an error. If nobody holds such a file, its
program died in between. Its removal needs no sync, since a file that a power cut brings back only makes the wallet ask.

A program that ends by `exec` or `os._exit` leaves the file at every run. So the call's last act puts a byte into it.
The doubt about a call that came so far ends with the payment's expiry.
"""

import fcntl
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TextIO

from .payment import Payment, this_minute

HEARD_SECONDS = 1


class Handover:
    def __init__(self, book: Path, payment: Payment):
        self._expiry = payment.expiry
        self._file = Path(f"{book}.{payment.id[:16]}.returning")

    def was_cut_short(self) -> bool:
        try:
            with open(self._file) as mark:
                fcntl.flock(mark, fcntl.LOCK_SH | fcntl.LOCK_NB)
                if self._expiry <= this_minute() and mark.read():
                    self.end()
                return self._file.exists()
        except (FileNotFoundError, BlockingIOError):
            return False

    @contextmanager
    def around_last_save(self) -> Iterator[None]:
        mark, caller = open(self._file, "w"), threading.current_thread()
        try:
            fcntl.flock(mark, fcntl.LOCK_EX)
            yield
            caller = threading.main_thread() if caller.daemon else caller
            with suppress(RuntimeError):  # there is no thread to be had, so the file stays
                threading.Thread(target=self._end_soon, args=[mark, caller], daemon=False).start()
            with suppress(OSError, ValueError):
                print(file=mark, flush=True)
        except BaseException:
            mark.close()
            raise

    def end(self) -> None:
        self._file.unlink(missing_ok=True)

    def _end_soon(self, mark: TextIO, caller: threading.Thread) -> None:
        caller.join(HEARD_SECONDS)
        with suppress(OSError, ValueError), mark:  # which is closed if the call was interrupted
            if caller is threading.main_thread() and not caller.is_alive():
                if hasattr(sys, "last_value"):  # an exception has ended the program
                    return
                if sys.stdout and not sys.stdout.closed:
                    sys.stdout.flush()  # or an answer that it has printed could still be lost
            self.end()
