"""A node in a container, or on a network disk."""

import fcntl
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from dev_chain import ApiOnly
from nodes import BUILD, preloading, wait_for
from payments import Wallet, ids
from test_tor import run_enclosed

STRICT = "tests/libstrict_host.so"
# A shell's background jobs ignore SIGQUIT, and a node leaves an ignored signal as it is.
AS_PID_1 = ["env", "--default-signal=QUIT", "unshare", "--map-root-user", "--pid", "--kill-child"]


def test_seeds_work_at_unusual_addresses_and_behind_a_port_proxy(tmp_path):
    run_enclosed(["unshare", "--net", "--map-root-user"], "odd_networks.py", tmp_path)


def test_monitoring_answers_while_the_disk_hangs(network, tmp_path):
    node = network.home(env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(tmp_path / "disk")))
    (tmp_path / "disk.vanishes").touch()
    try:
        wait_for(lambda: node.get("/metrics") and (tmp_path / "disk.waits").exists(), "a call to hang")
        assert "\nlarkspur_disk_available_bytes 0\n" not in node.get("/metrics")
        assert node.get("/livez") and node.get("/v1/status") and node.get("/v1/peers")
    finally:
        (tmp_path / "disk.vanishes").unlink()


def test_a_node_does_without_new_threads_and_saves_its_book_later(network, tmp_path):
    seed, cue = network.public(), tmp_path / "no-threads"
    flags = ["--seed-node", seed.listen, "--signature-threads", 2]
    node = network.home(flags=flags, env=preloading(STRICT, NO_THREADS=str(cue))).wait_ready()
    node.take_block(1)
    book = node.data / "address-book"
    before = wait_for(lambda: book.exists() and book.read_bytes(), "the book to be saved")
    cue.touch()
    network.public(flags=["--seed-node", seed.listen])
    payments = [Wallet().pay() for _ in range(600)]
    seed.request("POST", "/v1/transactions/batch", json.dumps({"transactions": [each.hex() for each in payments]}))
    assert sorted(node.bodies(ids(payments))) == sorted(payments)
    node.take_block(2, payments)
    wait_for(lambda: "cannot save" in node.log.read_text(), "the node to want a thread for its book")
    cue.unlink()
    wait_for(lambda: book.read_bytes() != before, "the book to be saved after all")
    assert node.log.read_text().count("API at") == 1


def test_a_node_starts_and_is_found_where_a_lock_keeps_out_readers(network):
    env = preloading(STRICT, SMB_LOCKS="1")
    node = network.home(env=env)
    command = [BUILD / "larkspur", "peers", "--data", node.data]
    found = subprocess.run(command, env=os.environ | env, capture_output=True, text=True, check=False)
    assert found.returncode == 0, found.stderr


def test_older_programs_still_find_the_lock_that_they_know(lone):
    with (lone.data / "api.address").open() as file, pytest.raises(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)


@pytest.mark.parametrize("how", ["crash", "second stop"])
def test_signals_end_the_first_process_of_a_container(tmp_path, how):
    if subprocess.run([*AS_PID_1, "true"], check=False).returncode != 0:
        pytest.skip("the kernel refuses a namespace")
    env = os.environ | preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(tmp_path / "disk"))
    command = [*AS_PID_1, BUILD / "larkspur", "node", "--network", "test", "--data", tmp_path / "data"]
    log = tmp_path / "log"
    with log.open("w") as out, subprocess.Popen([*command, "--api", "127.0.0.1:0"], env=env, stderr=out) as container:
        try:
            wait_for((tmp_path / "data/api.address").exists, "the node to start")
            pid = int(Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text())
            number = signal.SIGQUIT if how == "crash" else signal.SIGTERM
            if how == "second stop":
                (tmp_path / "disk.hangs").touch()
                ApiOnly((tmp_path / "data/api.address").read_text().strip()).submit(Wallet().pay())
                wait_for((tmp_path / "disk.waits").exists, "a sync to hang")
                os.kill(pid, number)
                wait_for(lambda: "stopping" in log.read_text(), "the stop to begin")
            os.kill(pid, number)
            assert container.wait(15) == 128 + number
        finally:
            container.kill()
