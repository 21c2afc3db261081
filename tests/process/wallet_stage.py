"""One of the three wallets before a model chain, at a node or through gateways. Minutes pass when a test says so."""

import json
import re
from collections import namedtuple
from contextlib import ExitStack, contextmanager, nullcontext
from itertools import count
from operator import itemgetter
from subprocess import PIPE, Popen
from threading import Lock

from light_wallets import SHOP, LightWallet
from mock_gateways import in_lasting_order
from model_chain import ModelChain, ModelServer
from nodes import BUILD, wait_for
from test_clients import DRIVERS

SEED = "07" * 32
PATIENCE = 80  # requests, after which the user stops a cancellation that waits for the chain

Result = namedtuple("Result", "id said answer", defaults=[None])


class Stage(ExitStack):
    def __init__(self, kind, clients, folder, gateways, seed=SEED):
        """With no gateways, it pays at a node."""
        super().__init__()
        self.wallet = LightWallet(kind, clients, folder, seed, [])
        self.chain = ModelChain(self.wallet.clock.true_minute)
        self.servers = in_lasting_order([ModelServer(self.chain, gateways > 0) for _ in range(gateways or 1)], seed)
        self.wallet.addresses = [server.address for server in self.servers]
        self.where = {} if gateways else {"api": self.servers[0].address}
        self.env = self.wallet.env | {"JUMPING_CLOCK": str(self.wallet.clock.file)}
        if kind == "command-line":
            self.env |= self.wallet.clock.env
            self.env["LD_PRELOAD"] += f":{BUILD / 'tests/libhasty_wallet.so'}"
        self._turn = Lock() if kind == "typescript" else nullcontext()  # whose storage is for one process at a time
        for server in self.servers:
            self.callback(server.close)

    def let_minutes_pass(self, minutes):
        self.chain.minute += minutes
        self.wallet.clock.set(self.chain.minute)

    def set_all(self, **faults):
        for server in self.servers:
            vars(server).update(faults)

    def heal(self):
        self.chain.after_post = self.chain.after_request = lambda *_: None
        for server in self.servers:
            server.heal()

    @contextmanager
    def restored(self):
        """The wallet's file is backed up before, and restored afterwards."""
        backup = self.wallet.file.read_bytes()
        yield
        self.wallet.file.write_bytes(backup)

    def wait_for_posts(self, number):
        wait_for(lambda: len(self.chain.posted) >= number, "the wallet's payments")

    def call(self, call, *words, die_at_sync=0, started=lambda process: None, **options):
        """Returns its JSON, which is empty unless it succeeded, and its other words."""
        options = {name: value for name, value in options.items() if value} | self.where
        command, env = self.wallet.command(call, words, options), self.env | {"DIE_AT_SYNC": str(die_at_sync)}
        with self._turn:
            status, printed, said = self._run(command, env, started)
        assert status in (0, -9) or (status == 1 and "larkspur: " in said), said
        # A script goes by the command's status. A client's program has its answer once the call has returned.
        has_answer = status == 0 or (printed and self.wallet.kind != "command-line")
        return json.loads(printed) if has_answer else {}, said

    def _run(self, command, env, started):
        process = Popen(command, env=env, stdout=PIPE, stderr=PIPE, text=True, restore_signals=False)
        self.callback(process.kill)
        started(process)
        printed, said = process.communicate(timeout=150)
        return process.returncode, printed, said

    def pay(self, amount, payee=SHOP, **options):
        paid, said = self.call("pay", payee, amount, **options)
        return Result(paid.get("id"), said, paid)

    def paid(self, amount, **options):
        result = self.pay(amount, **options)
        assert result.id, result.said
        return result.id

    def fail_to_pay(self, amount, fault="loses_answers", **options):
        """Returns the id of the payment that it leaves unfinished."""
        before = set(self.chain.posted)
        self.set_all(**{fault: True})
        assert not self.pay(amount, **options).id
        self.heal()
        [payment] = set(self.chain.posted) - before
        return payment

    def cancel(self, payment_id, choose=lambda rivals: rivals[-1], **options):
        """A block follows each new payment."""

        def started(process):
            requests = count()
            self.chain.after_request = lambda: next(requests) == PATIENCE and process.kill()

        self.chain.after_post = lambda payment, is_new: is_new and self.chain.block(choose)
        cancelled, said = self.call("cancel", payment_id, started=started, **options)
        self.heal()
        return Result(cancelled.get("id"), said)


class HastyStage(Stage):
    """A client's process lasts until it is killed. Each call still makes a new `Wallet`, which has only its book."""

    def __init__(self, *given, **more):
        super().__init__(*given, **more)
        self._idle = []

    def _run(self, command, env, started):
        if self.wallet.kind == "command-line":
            return super()._run(command, env, started)
        try:
            process = self._idle.pop()
        except IndexError:
            lasting = DRIVERS / f"lasting{command[1].suffix}"
            process = self.enter_context(Popen([command[0], lasting], env=env, stdin=PIPE, stdout=PIPE, text=True))
            self.callback(process.kill)
        started(process)
        asked = {"command": list(map(str, command)), "env": {"DIE_AT_SYNC": env["DIE_AT_SYNC"]}}
        print(json.dumps(asked), file=process.stdin, flush=True)
        if not (line := process.stdout.readline()):
            return process.wait(), "", ""
        self._idle.append(process)
        return itemgetter("status", "printed", "said")(json.loads(line))


def order_to_finish(said):
    """The id of one that an older release left, if the wallet can't tell whether a call is its retry."""
    return "its retry" in said and re.findall(r"[0-9a-f]{64}", said)[-1]


def payment_to_give_up(said):
    """As the wallet advises, if it does."""
    return "Ask the payee" in said and re.findall(r"[0-9a-f]{64}", said)[-1]
