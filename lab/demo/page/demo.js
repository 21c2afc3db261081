// Joins the panels to the demo's stream of snapshots, and the controls to its orders.
"use strict";

const NOTICE_MS = 4000;
// How long a finished payment stays on the map before one of the others takes its place.
const LINGER_MS = 1800;

let state, map, playback, till, followed, noticeTimer;
let newestOfYours = null;
let playedUntil = 0;
const verdicts = new Verdicts();
const spyPanel = new SpyPanel();
const list = new PaymentList(pick);

function notice(words, lasting = false) {
  clearTimeout(noticeTimer);
  Object.assign(byId("notice"), { textContent: words, hidden: !words });
  if (words && !lasting) noticeTimer = setTimeout(() => notice(""), NOTICE_MS);
}

async function order(path) {
  try {
    const answer = await fetch(path, { method: "POST" });
    if (!answer.ok) notice((await answer.json()).detail);
  } catch {
    showEnded(true);
  }
}

function showEnded(ended) {
  if (ended === document.body.classList.contains("ended")) return;
  document.body.classList.toggle("ended", ended);
  if (ended && playback) playback.playing = false;
  notice(ended ? "The demo has ended. Run make demo to start another." : "", true);
}

function clickNode(index) {
  const tool = document.querySelector("#tools :checked").value;
  order(`/nodes/${index}/${state.nodes[index].condition === "running" ? tool : "restore"}`);
}

const view = () => document.querySelector("#views :checked").value;
const journey = () => journeyOf(followed, view()) ?? followed;

function follow(payment) {
  followed = payment;
  const whose = state.yours.some(({ id }) => id === payment.id) ? "Your payment" : "Someone's payment";
  const stemless = journey() !== payment;
  playback.follow(journey(), stemless ? `${whose}, stem off` : whose, stemless, state.now_ms);
}

function pick(payment) {
  byId("follow-latest").checked = false;
  follow(payment);
}

function chooseWhatToFollow() {
  const yours = state.yours.at(-1);
  if (yours && yours.id !== newestOfYours) {
    newestOfYours = yours.id;
    return pick(yours);
  }
  const news = [...state.yours, ...state.background].find(({ id }) => id === followed?.id);
  if (news) {
    followed = news;
    playback.update(journey(), state.now_ms);
  }
  if (news && (playback.playing || playback.held)) playedUntil = state.now_ms;
  const latest = state.background.at(-1);
  const due = !followed || state.now_ms > playedUntil + LINGER_MS;
  if (byId("follow-latest").checked && due && latest && latest !== followed) {
    playedUntil = state.now_ms;
    follow(latest);
  }
}

function show(snapshot) {
  if (document.body.classList.contains("ended") && snapshot.started_ms !== state?.started_ms) return location.reload();
  showEnded(false);
  state = snapshot;
  map ??= new NetworkMap(state.nodes, clickNode);
  playback ??= new Playback(map);
  till ??= new Till(state.till, order);
  map.show(state);
  till.show(state.till);
  chooseWhatToFollow();
  list.show(state, followed);
  spyPanel.show(state.spies, followed);
  verdicts.show(state);

  say(byId("node-count"), `${state.nodes.length}`);
  say(byId("height"), `The chain is at block ${state.height}`);
  say(byId("pay-command"), state.pay_command || "No node is running.");
  say(byId("split"), state.split ? "Heal the split" : "Split in two");
  byId("restore").disabled = !state.split && state.nodes.every(({ condition }) => condition === "running");
  for (const input of document.querySelectorAll("#rates input")) input.checked = Number(input.value) === state.rate;
}

byId("pay").onclick = () => order("/pay");
byId("split").onclick = () => order(state?.split ? "/heal" : "/split");
byId("restore").onclick = () => order("/restore");
byId("views").onchange = () => followed && follow(followed);
byId("rates").onchange = ({ target }) => order(`/rate/${target.value}`);
byId("copy").onclick = () => navigator.clipboard.writeText(byId("pay-command").textContent)
  .then(() => notice("Copied."), () => notice("The browser would not copy it. Select the text instead."));

const stream = new EventSource("/state");
stream.onmessage = ({ data }) => show(JSON.parse(data));
stream.onerror = () => showEnded(true);
