"""Open bugs that take minutes to show, or depend on timing. `make test-known-issues` runs them, as root on a quiet machine."""

import json
import subprocess
import sys

import pytest

from runs import LAB, ROOT, broken, fails_by, run, script, simulate, soak, swarm, usually_fails


# Cured by quiet links. journal/results.md has other seeds.
@pytest.mark.parametrize("scenario", ["combined-spies", "insisting-spies", "rolling-restarts", "own-restarts",
                                      "uneven-delays", "spike-on-thin-lines"])
def test_spies_name_under_a_fifth_of_the_senders(scenario):
    simulate(scenario)


def test_spies_that_probe_for_quiet_links_name_under_a_fifth():
    simulate("../../../scenarios/probing-spies")


def test_spies_name_under_a_fifth_through_eight_short_partitions():
    simulate("short-partitions", "--seed", "713", "--set", "load.rate=160")


# Payments wait for the late blocks, but it must not fail by `private` as well.
@fails_by("late")
def test_hops_whose_blocks_are_late_after_a_restart_break_no_promise():
    simulate("late-blocks-after-a-restart", "--seed", "1")


@fails_by("private")
def test_spies_name_under_a_fifth_through_eight_longer_partitions():
    simulate("short-partitions", "--seed", "713", "--set", "load.rate=160", *(f"--set=fault.{cut}.seconds=8" for cut in range(8)))


@fails_by("late")
def test_a_wiped_sender_that_returns_into_a_partition_has_its_own_payment_in_time():
    simulate("wiped-sender")


# Fixed, and slow. Seed 303 had refusals.
@pytest.mark.parametrize("seed", [17, 208, 303])
def test_nodes_that_return_in_a_spike_on_long_links_get_what_is_due_in_time(seed):
    simulate("far-return-in-a-spike", "--seed", str(seed))


@fails_by("late")
@pytest.mark.parametrize("scenario", ["far-heal-in-an-overload", "far-return-in-an-overload", "faults-on-nearly-full-lines"])
def test_what_is_due_in_ten_seconds_does_not_wait_in_a_backlog(scenario):
    simulate(scenario)


@fails_by("late")
def test_what_is_due_in_ten_seconds_does_not_wait_in_a_backlog_at_the_peak():
    simulate("heal-at-the-peak", "--seed", "122")


# Fixed. journal/standing-lag.md has other seeds.
def test_twice_what_the_public_uploads_carry_makes_no_payment_late():
    simulate("overload-of-public-uploads", "--seed", "702")


def test_spies_name_under_a_fifth_in_an_overload():
    simulate("../../../scenarios/overload/spies", "--seed", "901")


# Fixed. The next passes on most seeds.
@pytest.mark.parametrize(("scenario", "seed"), [("home-10x", "701"), ("flood", "702")])
def test_a_leap_to_many_times_what_lines_carry_makes_no_payment_late(scenario, seed):
    simulate(f"../../../scenarios/overload/{scenario}", "--seed", seed)


def test_a_longer_route_gets_nobody_refused():
    simulate("../../../scenarios/overload/longer-route", "--seed", "702")


@pytest.mark.parametrize("seed", ["812", "9201", pytest.param("9213", marks=fails_by("late")),
                                  pytest.param("7402", marks=fails_by("refused_needlessly"))])
def test_a_longer_route_makes_no_payment_late_or_refused(seed):
    simulate("../../../scenarios/overload/longer-route", "--seed", seed)


@fails_by("late")
def test_an_overload_by_quiet_wallets_makes_no_payment_late():
    """They are in time at 99% of the nodes, as promised. This asks that of every node."""
    command = [LAB, "sim", ROOT / "tests/known_issues/scenarios/overload-by-quiet-wallets.toml", "--json", "-"]
    result = json.loads(subprocess.run(command, capture_output=True, text=True, timeout=1800, check=False).stdout)
    kinds = {kind for kind, count in result["violations"].items() if count}
    if result["unexcused"]["over_10s"] > 0:
        kinds.add("late")
    if kinds:
        raise broken(*kinds)(result["unexcused"])


# Fixed. It is here because it takes minutes on real processes.
def test_strangers_with_thousands_of_addresses_keep_no_restarted_node_out():
    script("slots_filled_from_many_groups")


# Fixed too.
def test_a_flood_at_the_seeds_stops_no_new_sender_that_uses_tor():
    script("proxied_sender_blocked_at_seeds")


@pytest.mark.parametrize("seed", ["1", pytest.param("5", marks=fails_by("late"))])
def test_a_crash_in_a_spike_among_slow_links_makes_no_payment_late(seed):
    simulate("crash-among-slow-links", "--seed", seed)


@usually_fails("BUG")
def test_a_public_node_on_a_slow_upload_keeps_its_deadlines():
    run([sys.executable, "-B", "tests/soak/soak.py", "uploads", "9401"], "(BUG)")


@usually_fails("R4 late")
def test_a_home_sender_whose_line_is_too_thin_for_a_spike_gets_its_own_payments_out_in_time():
    soak("thin_peak", 14001, "R4 late")


@usually_fails("R4 late")
def test_a_slow_clocks_short_lived_payments_are_in_time_where_they_are_valid():
    soak("clocks", 14014, "R4 late")


@usually_fails("S8 missed-sale")
def test_a_shop_that_was_away_for_minutes_sees_its_sales_in_time():
    soak("absence", 15013, "S8 missed-sale")


# Fixed. It needs addresses of its own.
def test_a_peer_that_returns_wiped_takes_nobody_off_the_network():
    in_own_network = ["unshare", "--map-root-user", "--net", sys.executable, "-B"]
    run([*in_own_network, "tests/known_issues/scripts/wiped_peer_returns.py"], "(BUG)")


def test_a_distant_public_node_whose_upload_shrinks_keeps_its_deadlines():
    script("far_line_turns_thin")


def test_a_public_node_whose_upload_turns_very_thin_keeps_its_deadlines():
    script("line_turns_very_thin")


@usually_fails("BUG")
def test_a_home_node_whose_only_peer_moves_away_gets_payments_in_time():
    script("only_peer_moves_away")


@usually_fails("BUG")
def test_peers_that_vary_their_delay_make_no_payment_late():
    script("peers_vary_their_delay")


@usually_fails("BUG")
def test_another_programs_upload_makes_no_payment_late():
    script("upload_next_door")


def test_a_count_lasts_on_a_far_and_lossy_line():
    script("count_on_a_far_line")


def test_payments_that_follow_a_spell_of_heavy_loss_are_in_time():
    script("spell_of_loss")


@usually_fails("BUG")
def test_a_short_pause_of_a_far_home_nodes_only_peer_makes_no_payment_late():
    script("far_peer_pauses")


# It must be late, but nothing takes 30 s.
@fails_by("late")
@pytest.mark.parametrize("seed", ["8", "703"])
def test_a_slow_node_among_four_is_only_late(seed):
    simulate("slow-node-among-four", "--seed", seed)


def test_a_node_that_is_short_of_cpu_gets_payments_and_passes_them_on_in_time():
    script("starved_peer")


@usually_fails("BUG")
def test_a_senders_own_backlog_holds_up_no_fresh_payment_on_a_fast_line():
    script("own_backlog")


# Fixed. It takes two minutes on real processes.
def test_a_home_node_that_returns_to_a_thin_line_gets_fresh_payments_in_time():
    script("return_to_a_thin_line")


def test_one_honest_peer_is_enough_after_an_echo_on_a_thin_line():
    script("echo_on_a_poor_line", "thin")


@usually_fails("BUG")
def test_one_honest_peer_is_enough_after_an_echo_on_a_far_line():
    script("echo_on_a_poor_line", "far")


def test_one_hostile_peer_adds_little_on_a_thin_line_with_a_deep_queue():
    script("hostile_peers_on_a_thin_line", "greedy")


def test_seven_greedy_peers_make_no_payment_late_on_a_thin_upload():
    script("hostile_peers_on_a_thin_line", "seven")


@usually_fails("late")
def test_a_home_node_whose_far_peers_lack_bbr_takes_the_peak_on_a_line_that_loses_packets():
    flags = "--congestion reno --nearest 100 --farthest 140 --homes 1 --seconds 30 --drain 30".split()
    bench = [sys.executable, "-B", "bench/lossy_links.py", LAB.with_name("larkspur"), *flags]
    command = ["unshare", "--map-root-user", "--net", *bench]
    output = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, timeout=600, check=False).stdout
    slowest = float(output.split()[-2])
    if slowest > 10:
        raise broken("late")(output)


def test_a_node_that_resumes_in_a_spike_drops_no_honest_peer():
    """This one is mended, and is here because it is slow."""
    simulate("drop-after-a-pause")


def test_a_stop_takes_about_a_second_though_a_client_does_not_read():
    """This one is mended, and is here because it is timed."""
    script("stop_with_an_unread_answer")
