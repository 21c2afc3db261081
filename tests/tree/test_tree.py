"""The source tree against what ARCHITECTURE.md and CONTRIBUTING.md say of it. Nothing here needs a build."""

import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
CODE = sorted(file for top in ("include", "src", "lab") for file in (ROOT / top).rglob("*.[ch]pp"))
IMPURE = r"#include <(boost/asio.*|sys/.*|thread|mutex|random|ctime|unistd\.h|fstream|filesystem)>|_clock::now|randombytes_"


def folder_of(file):
    return file.parent.relative_to(ROOT).as_posix()


def includes(file):
    """The project's own headers. Those of src/ and include/ are named from there, and the lab's from the root."""
    names = re.findall(r'^#include "(.+\.hpp)"', file.read_text(), re.M)
    tops = {"lab": ROOT, "larkspur": ROOT / "include"}
    return [(tops.get(name.split("/")[0], ROOT / "src") / name).resolve() for name in names]


def layer_of(file):
    """The public headers are all one layer."""
    return "include" if file.is_relative_to(ROOT / "include") else folder_of(file)


def layers():
    """The folders of ARCHITECTURE.md's map from the bottom up, so each after its sub-folders."""
    done, unfinished = [], []
    for indent, name in re.findall(r"^( *)(\w+)/ ", (ROOT / "ARCHITECTURE.md").read_text().split("```")[1], re.M):
        while len(unfinished) > len(indent) // 2:
            done.append("/".join(unfinished))
            unfinished.pop()
        unfinished.append(name)
    return done + unfinished


def test_the_map_has_every_folder_of_code_and_none_that_is_gone():
    assert {folder_of(file) for file in CODE} - set(layers()) == set()
    assert [folder for folder in layers() if not (ROOT / folder).is_dir()] == []


def test_includes_run_one_way_in_the_order_of_the_map():
    height = layers().index
    assert [(file, header) for file in CODE for header in includes(file)
            if not header.exists() or height(layer_of(header)) > height(layer_of(file))] == []


def under(*folders):
    files = [file for file in CODE if any(file.is_relative_to(ROOT / folder) for folder in folders)]
    assert files
    return files


def including(files, folder):
    return [(file, header) for file in files for header in includes(file) if header in under(folder)]


def test_the_node_never_includes_the_lab():
    assert including(under("include", "src"), "lab") == []


def test_no_code_but_the_relays_wiring_can_see_a_stem():
    names = ("relay", "receiver", "transmitter", "link_changes", "chain_follower", "wallet_intake")
    wiring = [file for file in CODE if folder_of(file) == "src/relay" and file.stem in names]
    allowed = [*under("src/relay/stem"), *wiring]
    assert [(file, header) for file in under("include", "src") if file not in allowed
            for header in includes(file) if header in allowed] == []


def test_only_admission_is_given_a_pool_that_it_can_write():
    writable = r"(?<!const )\bPool[&*]|const_cast"
    holders = {file.stem for file in under("src/relay") if re.search(writable, file.read_text())}
    assert holders <= {"admission", "relay"} and "admission" in holders
    assert "  const Pool& pool;" in (ROOT / "src/relay/relay.cpp").read_text()  # it only hands the pool on


def test_the_core_names_no_payer_nonce_balance_or_fee():
    def words(file):
        text = re.sub(r"\b0x[0-9A-Fa-f]+", "", file.read_text())
        return {word.lower() for word in re.findall(r"[A-Z]?[a-z]+|[A-Z]+", text)}

    barred = {word + ending for word in ("payer", "payee", "nonce", "balance", "fee") for ending in ("", "s")}
    accounts = ROOT / "include/larkspur/accounts.hpp"  # a chain may choose it, and the core can't see it
    core = [file for file in under("include", "src/tx", "src/wire", "src/relay") if file != accounts]
    assert {folder_of(file) for file in CODE if accounts in includes(file)} == {"src/chain"}
    assert [(file, words(file) & barred) for file in core if words(file) & barred] == []


def test_only_larkspurs_own_program_and_the_lab_include_its_chain():
    users = {"/".join(file.relative_to(ROOT).parts[:2]) for file in CODE for header in includes(file)
             if header.is_relative_to(ROOT / "src/chain")}
    assert {user for user in users if not user.startswith("lab/")} == {"src/chain", "src/cli"}


def test_the_policy_for_accounts_knows_nothing_of_larkspurs_format():
    own = [file for file in under("src/chain") if file.stem in ("larkspur_chain", "larkspur_node", "signing_key")]
    assert [(file, header) for file in under("src/chain") if file not in own for header in includes(file)
            if header in own] == []


def test_larkspurs_chain_reaches_the_node_only_through_the_public_headers():
    files = [file for file in CODE if file.is_relative_to(ROOT / "src/chain")]
    assert files and [(file, header) for file in files for header in includes(file)
                      for shell in ("store", "link", "peers", "node") if header.is_relative_to(ROOT / "src" / shell)] == []


@pytest.mark.parametrize("folder", ["src/store", "src/link", "src/peers", "src/node"])
def test_the_generic_node_names_none_of_larkspurs_fields_keys_or_networks(folder):
    own = r'(?i)payer|next_nonce|\bbalance|(?<![a-z])fees?\b|ed25519|crypto_sign|"lark"|"test"'
    files = [file for file in CODE if file.is_relative_to(ROOT / folder)]
    assert files and [(file, word) for file in files for word in re.findall(own, file.read_text())] == []


@pytest.mark.parametrize("folder", ["include", "src/tx", "src/wire", "src/relay", "src/peers", "src/proxied", "src/watch"])
def test_the_state_machines_reach_for_no_socket_clock_thread_or_entropy(folder):
    files = [file for file in CODE if file.is_relative_to(ROOT / folder)]
    assert files and [file for file in files if re.search(IMPURE, file.read_text())] == []


def files_by_class(sources):
    """For each class of each module, the .cpp files that define its methods. A nested class counts as its outer one."""
    found = {}
    for file, text in sources.items():
        module = "/".join(file.split("/")[:2])
        # A definition starts in the first column, and its name is the last thing before the first parenthesis.
        for name in re.findall(r"^(?![\s/#}])(?:[^(=;{\n]*[ *&])?([A-Z]\w*)(?:::\w+)*::(?:~?\w+|operator[^(\s]+)\(", text, re.M):
            found.setdefault((module, name), set()).add(file)
    return found


def test_a_class_has_its_methods_in_one_file():
    sample = {"src/m/a.cpp": "Pool::Pool(int size) {}", "src/m/b.cpp": "std::optional<Tx::Id> Pool::find() {\n  Tx::parse();\n}"}
    assert files_by_class(sample) == {("src/m", "Pool"): set(sample)}
    found = files_by_class({file.relative_to(ROOT).as_posix(): file.read_text() for file in CODE if file.suffix == ".cpp"})
    assert found and {name: files for name, files in found.items() if len(files) > 1} == {}


def test_no_file_hides_a_shared_constant_from_the_rest_of_its_unity_build():
    """The compiler reports two private constants of one name, but not a private one that hides a header's."""
    def constants(file):
        return set(re.findall(r"^(?:inline )?const(?:expr)? [^=({\n]*\b(k[A-Z]\w*) ?[={]", file.read_text(), re.M))

    def is_in_plain_namespace(header):
        return re.search(r"^namespace larkspur(::lab|::store)? \{", header.read_text(), re.M)

    headers = [file for file in CODE if file.suffix == ".hpp" and is_in_plain_namespace(file)]
    shared = {name: header for header in headers for name in constants(header)}
    assert shared and [(file, name, shared[name]) for file in CODE if file.suffix == ".cpp"
                       for name in constants(file) & shared.keys()
                       if shared[name].is_relative_to(ROOT / "src") or file.is_relative_to(ROOT / "lab")] == []


def test_no_two_headers_define_a_class_of_one_name():
    """The linker would quietly give both the same inline methods."""
    homes = {}
    for header in (file for file in CODE if file.suffix == ".hpp"):
        namespace = ""
        for opened, name in re.findall(r"^namespace (\S+) \{|^(?:class|struct) (?:alignas\S* )?(\w+)(?: final)?(?: :.*)? \{",
                                       header.read_text(), re.M):
            namespace = opened or namespace
            if name:
                homes.setdefault(f"{namespace}::{name}", []).append(header)
    assert homes and {name: headers for name, headers in homes.items() if len(headers) > 1} == {}


# Constants that nobody would tune, and so may stay beside their use.
NOT_TUNING = {
    "kNever", "kLongAgo",  # names for special values
    "kMostMakers",  # a limit of the chain's interface
    "kCacheLine", "kChunk", "kLanes", "kUsualSize", "kPageSize",  # how memory is laid out
    "kAhead", "kShards", "kEmpty", "kLeastHomes", "kMostPercent", "kRebuiltPercent",  # and how hash tables are
    "kLargestSize", "kMostLanes", "kMaxHeight", "kMostRivals", "kMinutesRivalsLinger",  # what the library promises a chain
}
WIRE = {"codec.hpp", "layout.hpp", "link_codec.hpp", "messages.hpp", "versions.hpp"}  # their limits are part of the format
# Times that are units: of a conversion, of the distance on the wire, and the least step of a timer.
UNITS = {("overload.cpp", "1s"), ("links.hpp", "10ms"), ("links.cpp", "20ms"), ("feed.cpp", "1ms")}


def test_every_tuning_constant_of_the_relay_is_in_one_header():
    files = [file for top in ("src/relay", "include") for file in (ROOT / top).rglob("*.[ch]pp")]
    [header] = [file for file in files if file.name == "tuning.hpp"]
    code = {file: re.sub(r"//.*", "", file.read_text()) for file in files if file != header and file.name not in WIRE}
    numbers = [(file.name, name) for file, text in code.items()
               for name in re.findall(r"const(?:expr)? [^(=;]* (k[A-Z]\w*) *[={][^;]*\b\d", text) if name not in NOT_TUNING]
    times = [(file.name, time) for file, text in code.items()
             for time in re.findall(r"\b\d[\d.']*(?:us|ms|s|min|h)\b", text) if (file.name, time) not in UNITS]
    assert numbers + times == []

    text = header.read_text()
    constants = re.findall(r"(.*)\ninline constexpr \S+ (k\w+)", text)
    assert len(constants) == text.count("inline constexpr")
    assert [name for above, name in constants if not above.startswith("// ")] == [], "each needs its reason"
    users = "".join(code.values()) + re.sub(r"//.*|constexpr \S+ k\w+", "", text)
    assert [name for _, name in constants if not re.search(rf"\b{name}\b", users)] == [], "these are not used"


@pytest.mark.parametrize("patch", sorted((ROOT / "tests/planted").glob("*.patch")), ids=lambda patch: patch.stem)
def test_a_planted_bug_still_applies(patch):
    applied = subprocess.run(["git", "apply", "--check", patch], cwd=ROOT, capture_output=True, text=True)
    assert applied.returncode == 0, applied.stderr
