"""The node as a service: its log, its start and stop, and the systemd unit."""

import json
import os
import re
import shlex
import signal
import socket
import subprocess
import time
from datetime import datetime

from nodes import BUILD, ROOT, larkspur, wait_for
from payments import tx_id

UNIT = ROOT / "packaging/larkspur.service"


def logged(node):
    return [json.loads(line) for line in node.log.read_text().splitlines()]


def test_a_json_log_has_an_object_for_each_line_with_fields_and_no_payment(network, lone, wallet):
    flags = ["--log-format", "json", "--log-level", "debug", "--seed-node", "ignored:1"]
    home = network.home(lone, flags=flags, env={"TZ": "XYZ-9"}).wait_ready()
    [payment] = home.accept([wallet.pay()])
    lone.wait_holds([payment])
    lone.stop()
    wait_for(lambda: "link-closed" in home.log.read_text(), "the link to close")
    home.stop()

    lines = logged(home)
    events = {line.get("event"): line for line in lines}
    assert [line["event"] for line in (lines[0], *lines[-2:])] == ["started", "stopping", "stopped"]
    assert events["started"]["api"] == home.api
    assert (events["link-closed"]["peer"], events["link-closed"]["reason"]) == (lone.listen, "hung-up")
    assert events[None].keys() == {"time", "level", "message"} and events[None]["level"] == "warning"
    assert all(abs(datetime.fromisoformat(line["time"]).timestamp() - time.time()) < 600 for line in lines)
    assert tx_id(payment)[:8] not in home.log.read_text()


def test_a_failure_to_start_is_json_too_whatever_its_message_holds(tmp_path):
    (tmp_path / 'a "file"\n').touch()
    result = larkspur("node", "--data", tmp_path / 'a "file"\n', "--log-format", "json")
    line = json.loads(result.stderr)
    assert (result.returncode, line["event"], line["level"]) == (1, "failed", "error")
    assert 'a "file"\n' in line["message"]


def test_the_level_leaves_out_what_is_below_it(network):
    node = network.home(flags=["--log-format", "json", "--log-level", "warning"])
    node.stop()
    assert [line["level"] for line in logged(node)] == ["warning"]  # that it will have no peers


def test_systemd_hears_when_it_serves_and_stops_and_the_journal_gets_priorities(network, tmp_path):
    log = tmp_path / "node0.log"
    log.touch()
    name = f"larkspur-test-{os.getpid()}"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind("\0" + name)
        systemd.settimeout(30)
        stream = f"{log.stat().st_dev}:{log.stat().st_ino}"
        node = network.home(env={"NOTIFY_SOCKET": "@" + name, "JOURNAL_STREAM": stream})
        assert systemd.recv(99) == b"READY=1"
        node.stop()
        assert systemd.recv(99) == b"STOPPING=1"
    assert re.fullmatch(r"<6>home node.*\n<4>without.*\n<6>stopping\n<6>stopped\n", log.read_text())


def test_checking_a_configuration_starts_and_makes_nothing(tmp_path):
    result = larkspur("node", "--config", ROOT / "packaging/node.toml", "--data", tmp_path / "data", "--check")
    assert (result.returncode, result.stderr) == (0, "") and not list(tmp_path.iterdir())
    assert result.stdout.startswith("The configuration is valid")


def test_a_node_goes_on_through_any_number_of_hangups(lone, wallet):
    for count in 1, 2:
        lone.process.send_signal(signal.SIGHUP)
        wait_for(lambda: lone.log.read_text().count("SIGHUP") == count, "the node to log it")
    lone.accept([wallet.pay()])


def test_the_unit_lets_an_upgrade_take_its_time():
    assert "TimeoutStartSec=infinity" in (ROOT / "packaging/larkspur.service").read_text().splitlines()


def run_as_systemd(key, node, config):
    """The unit's commands of this key, with the paths of this node. Returns their statuses, up to the first failure."""
    statuses = []
    for line in re.findall(rf"^{key}=-?(.*)", UNIT.read_text(), re.M):
        for theirs, ours in {"/usr/bin/larkspur": BUILD / "larkspur", "/etc/larkspur/node.toml": config,
                             "/var/lib/larkspur": node.data, "${MAINPID}": node.process and node.process.pid}.items():
            line = line.replace(theirs, str(ours))
        statuses.append(subprocess.run(shlex.split(line), env={}, timeout=25, check=False).returncode)
        if statuses[-1] != 0:
            break
    return statuses


def test_the_units_commands_reload_a_node_only_from_a_sound_file_and_drain_it(network, lone, wallet, tmp_path):
    config, banned = tmp_path / "node.toml", tmp_path / "banned.txt"
    packaged = (ROOT / "packaging/node.toml").read_text()
    config.write_text(packaged.replace("#ban_list = ", f'ban_list = "{banned}" # '))
    banned.touch()
    node = network.home(lone, flags=["--config", config]).wait_ready()

    banned.write_text("127.0.0.0/8\nnonsense\n")
    assert run_as_systemd("ExecReload", node, config) == [2] and node.peers()
    banned.write_text("127.0.0.0/8\n")
    assert run_as_systemd("ExecReload", node, config) == [0, 0]
    wait_for(lambda: not node.peers(), "the ban")
    banned.write_text("")
    assert run_as_systemd("ExecReload", node, config) == [0, 0]

    payments = node.wait_ready().accept([wallet.pay()])
    assert run_as_systemd("ExecStop", node, config) == [0]
    assert node.request("GET", "/readyz").status == 503
    node.kill()
    lone.wait_holds(payments)
    began = time.monotonic()  # systemd runs it after a crash too, before it starts the node again
    assert run_as_systemd("ExecStop", node, config) != [0] and time.monotonic() - began < 10


def analyze(*arguments):
    return subprocess.run(["systemd-analyze", *arguments], capture_output=True, text=True, check=False)


def test_systemd_finds_nothing_wrong_with_the_unit(tmp_path):
    unit = tmp_path / UNIT.name
    unit.write_text(UNIT.read_text().replace("/usr/bin/larkspur", str(BUILD / "larkspur")))
    result = analyze("verify", "--man=no", "--recursive-errors=no", unit)
    assert result.returncode == 0 and UNIT.name not in result.stderr, result.stderr


def test_the_unit_is_exposed_no_more_than_a_network_service_must_be():
    result = analyze("security", "--offline=yes", "--threshold=12", UNIT)  # 1.2 of 10
    assert result.returncode == 0, result.stdout + result.stderr
