"""A real nginx, for as long as a `with` lasts."""

import os
import socket
import subprocess
from contextlib import contextmanager

from nodes import tool, wait_for
from ports import claim_port


@contextmanager
def nginx_servers(folder, host="127.0.0.1"):
    """Gives a function that starts one, with these lines in its `server` block and its defaults otherwise."""
    processes = []

    def start(server, port=None):
        port = port or claim_port()
        (home := folder / f"nginx{port}").mkdir()
        kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
        (home / "conf").write_text(
            f"{'user root;' * (os.geteuid() == 0)} daemon off; master_process off; pid pid; events {{}} http {{"
            f"access_log off; {''.join(f'{kind}_temp_path {kind};' for kind in kinds)}"
            f"server {{ listen {host}:{port}{' ssl http2' * ('ssl_certificate' in server)}; {server} }} }}"
        )
        processes.append(subprocess.Popen([tool("nginx"), "-e", home / "log", "-p", home, "-c", home / "conf"]))

        def listens():
            assert processes[-1].poll() is None, (home / "log").read_text()
            with socket.socket() as probe:
                return probe.connect_ex((host, port)) == 0

        wait_for(listens, "nginx to start")
        return f"{host}:{port}"

    try:
        yield start
    finally:
        for process in processes:
            process.kill()
            process.wait()
