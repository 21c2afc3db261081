"""Paths, files and JSON as people type and save them: the same result, or a message that names the cause."""

import json
import subprocess

import pytest

from nodes import BUILD, larkspur

SAVED = {
    "crlf": lambda text: text.replace("\n", "\r\n").encode(),
    "cr": lambda text: text.replace("\n", "\r").encode(),
    "bom": lambda text: text.encode("utf-8-sig"),
    "trailing spaces": lambda text: text.replace("\n", " \t\n").encode(),
    "no last newline": lambda text: text.rstrip().encode(),
    "blank lines": lambda text: f"\n{text}\n\n".encode(),
}
UTF16 = ["utf-16", "utf-16-le", "utf-16-be"]
CONFIG = 'data = "/var/lib/larkspur"\n# a comment\nnetwork = "test"\nlisten = "0.0.0.0:7400"\n'
SCENARIO = '[network]\npublic = 3\nhome = 0\ngraph = "links.csv"\n[[load]]\nrate = 2\nseconds = 2\n'
LINKS = "from,to\n0,1\n1,2\n2,0\n"
TOKEN = "correct-horse-battery-staple"


def lab(*words):
    return subprocess.run([BUILD / "larkspur-lab", *words], capture_output=True, text=True, timeout=60, check=False)


@pytest.fixture
def home(tmp_path, monkeypatch):
    """The home folder. The working directory is another, and must stay empty."""
    for name in "home", "work":
        (tmp_path / name).mkdir()
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.chdir(tmp_path / "work")
    return tmp_path / "home"


def test_a_tilde_is_the_home_folder_in_the_configuration_and_in_flags(home):
    (home / "node.toml").write_text('data = "~/larkspur"\n')
    assert f"data in {home}/larkspur.\n" in larkspur("node", "--check", "--config=~/node.toml").stdout
    assert f"data in {home}.\n" in larkspur("node", "--check", "--data=~").stdout
    assert "data in a/~/b.\n" in larkspur("node", "--check", "--data=a/~/b").stdout


def test_a_tilde_is_the_home_folder_for_the_wallet_and_its_node(home, network, monkeypatch):
    node = network.home(api="0.0.0.0:0")
    (home / "node").symlink_to(node.data)
    assert larkspur("peers", "--data=~/node").stdout == "No peers.\n"
    assert larkspur("peers", "--api", node.api, "--token-file=~/node/api.token").stdout == "No peers.\n"
    larkspur("wallet", "new", "--wallet=~/first.wallet")
    monkeypatch.setenv("LARKSPUR_WALLET", "~/second.wallet")
    larkspur("wallet", "new")
    assert {file.name for file in home.glob("*.wallet")} == {"first.wallet", "second.wallet"}


def test_a_tilde_is_the_home_folder_for_the_lab(home):
    (home / "a.toml").write_text(SCENARIO.replace("links.csv", "~/links.csv"))
    (home / "links.csv").write_text(LINKS)
    result = lab("sim", "~/a.toml", "--json=~/a.json", "--html=~/a.html")
    assert result.returncode == 0, result.stderr
    assert {file.name for file in home.iterdir()} == {"a.toml", "links.csv", "a.json", "a.html"}


@pytest.mark.parametrize("path", ["~somebody/larkspur", "$HOME/larkspur", "${HOME}/larkspur"])
def test_what_only_a_shell_understands_is_refused(home, path):
    (home / "node.toml").write_text(f'data = "{path}"\n')
    for flag in f"--data={path}", "--config=~/node.toml":
        result = larkspur("node", "--check", flag)
        assert result.returncode == 2 and f"'{path}' needs a shell" in result.stderr


def test_a_tilde_is_refused_beside_a_folder_of_that_name_and_without_a_home(home, monkeypatch):
    (home.parent / "work/~/larkspur").mkdir(parents=True)
    result = larkspur("node", "--check", "--data=~/larkspur")
    assert result.returncode == 2 and "could also mean ./~/larkspur" in result.stderr
    monkeypatch.delenv("HOME")
    result = larkspur("node", "--check", "--data=~/other")
    assert result.returncode == 2 and "HOME" in result.stderr


@pytest.mark.parametrize("save", SAVED.values(), ids=SAVED)
def test_a_configuration_a_scenario_and_a_graph_mean_the_same_however_they_are_saved(tmp_path, save):
    def read(encode):
        for name, text in ("node.toml", CONFIG), ("a.toml", SCENARIO), ("links.csv", LINKS):
            (tmp_path / name).write_bytes(encode(text))
        figures = json.loads(lab("sim", tmp_path / "a.toml", "--json", "-").stdout)
        return larkspur("node", "--check", "--config", tmp_path / "node.toml").stdout, figures | {"cost": None}

    checked, figures = read(str.encode)
    assert "a public node on network test" in checked and figures["nodes"] == 3
    assert read(save) == (checked, figures)


@pytest.mark.parametrize("links", [LINKS.replace(",", ";"), LINKS.replace(",", "\t"), LINKS.upper(), LINKS + ",\n"])
def test_a_graph_may_come_from_any_spreadsheet(tmp_path, links):
    (tmp_path / "a.toml").write_text(SCENARIO)
    (tmp_path / "links.csv").write_text(links)
    assert ": 3 nodes" in lab("sim", tmp_path / "a.toml").stdout


@pytest.mark.parametrize("save", SAVED.values(), ids=SAVED)
def test_a_token_is_the_same_however_it_is_saved(network, save):
    node = network.home(api="0.0.0.0:0")
    node.stop()
    for name in "api.token", "chain.token":
        (node.data / name).write_bytes(save(f"{name}-{TOKEN}\n"))
    node.start()
    assert node.request("GET", "/livez", headers={"Authorization": f"Bearer api.token-{TOKEN}"}).status == 200
    chain = {"Authorization": f"Bearer chain.token-{TOKEN}"}
    assert node.request("GET", "/v1/chain", headers=chain).status == 200
    assert larkspur("peers", "--api", node.api, "--token-file", node.data / "api.token").stdout == "No peers.\n"


@pytest.mark.parametrize("encoding", UTF16)
def test_utf16_is_named_as_the_cause(tmp_path, encoding):
    for name, text in ("node.toml", CONFIG), ("wide.toml", SCENARIO), ("links.csv", LINKS), ("chain.token", TOKEN):
        (tmp_path / name).write_text(text, encoding)
    (tmp_path / "a.toml").write_text(SCENARIO)
    for name, result in [
        ("node.toml", larkspur("node", "--check", "--config", tmp_path / "node.toml")),
        ("chain.token", larkspur("peers", "--token-file", tmp_path / "chain.token")),
        ("chain.token", larkspur("node", "--network", "test", "--api", "127.0.0.1:0", "--data", tmp_path)),
        ("wide.toml", lab("sim", tmp_path / "wide.toml")),
        ("links.csv", lab("sim", tmp_path / "a.toml")),
    ]:
        assert result.returncode != 0 and f"{name}: is UTF-16" in result.stderr


def test_a_token_of_several_words_is_refused_and_not_cut_short_or_shown(tmp_path):
    (tmp_path / "token").write_text(f"{TOKEN} and more\n")
    result = larkspur("peers", "--token-file", tmp_path / "token")
    assert result.returncode != 0 and "one word" in result.stderr and TOKEN not in result.stderr


@pytest.mark.parametrize(
    "target, body, field",
    [
        ("/v1/transactions/batch", '{"transactions": [], "replace": true}', "replace"),
        ("/v1/transactions/batch", '{"transactions": ["00"], "transactions": []}', "transactions"),
        ("/v1/transactions/batch", '{"transactions": []} {"transactions": ["00"]}', "transactions"),
        ("/v1/chain", '{"final": 1, "fin\\u0061l": 2}', "final"),
        ("/v1/chain", '{"final": 1, "accounts": [{"key": "%s", "balance": 1, "next_nonce": 0, "balance": 2}]}'
         % ("0" * 64), "balance"),
    ],
)
def test_nothing_in_a_requests_json_is_passed_over(lone, target, body, field):
    answer = lone.request("POST", target, body, lone.chain_header())
    assert (answer.status, answer.body["code"], answer.body["field"]) == (400, "bad-request", field)


def test_json_may_have_a_byte_order_mark_and_one_name_in_two_objects(lone):
    accounts = [{"key": digit * 64, "balance": 7, "next_nonce": 0} for digit in "12"]
    body = json.dumps(lone.step(1, accounts=accounts), indent=1).replace("\n", "\r\n").encode("utf-8-sig")
    assert lone.request("POST", "/v1/chain", body, lone.chain_header()).status == 200
    assert lone.get("/v1/accounts/" + "2" * 64)["balance"] == 7
