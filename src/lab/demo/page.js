// Keeps the demo's page up to date. Text from the run goes in as text nodes, never as markup.
/* global Chart, colours, byId, percent, count, counted, ratio, element, shareAxis, lineLegend */
"use strict";

const viewNames = ["camera", "direct", "repaired", "both"];
const strips = [{ path: "/picture", names: viewNames }, { path: "/corner", names: ["windscreen", "round"] }];
const buttons = [...document.querySelectorAll("button")];
const tab = Math.random().toString(36).slice(2);
const cacheName = "verdict";
const reportsKept = 10;
const stateEveryMs = 250;
const staleAfterMs = 300;
const refusalLastsMs = 3000;
const chartSpanS = 30;
const labelRows = 3;
const labelRowHeight = 13;
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const put = (path) => fetch(path, { method: "PUT" }).then((reply) => reply.json()).catch(() => ({ error: "no answer" }));
const kilobytes = (bytes) => count(Math.round(bytes / 1000));

let faults = [];
let over = false;
let filming = true;
let finishing = false;
let pressing; // the last press of a button, which is settled once the demo has answered it
let refusal = { words: "", until: 0 };
let blankWords = "WAITING";

function blankViews(names = strips.flatMap((strip) => strip.names)) {
  for (const name of names) {
    const canvas = byId(name).querySelector("canvas");
    const pen = Object.assign(canvas.getContext("2d"), { fillStyle: "#1c2430", font: "600 34px system-ui", textAlign: "center" });
    pen.fillRect(0, 0, canvas.width, canvas.height);
    pen.fillStyle = colours.grey;
    pen.fillText(blankWords, canvas.width / 2, canvas.height / 2 + 12);
  }
}

// The picture is the video's own: its views in a row, under labels that this page does not need.
async function drawViews(strip, blob) {
  const picture = await createImageBitmap(blob);
  strip.names.forEach((name, place) => {
    const canvas = byId(name).querySelector("canvas");
    canvas.getContext("2d").drawImage(picture, (-place * (picture.width - canvas.width)) / (strip.names.length - 1), canvas.height - picture.height);
  });
  picture.close();
  clearTimeout(strip.staleTimer);
  strip.staleTimer = setTimeout(() => blankViews(strip.names), staleAfterMs);
}

async function followPictures(strip) {
  let drawn = Promise.resolve();
  while (!over) {
    try {
      // A browser has only six connections for all its tabs, so the corner is fetched only while it is in sight.
      const below = byId(strip.names[0]).getBoundingClientRect().top > window.innerHeight;
      const reply = document.hidden || (below && strip !== strips[0]) ? await sleep(stateEveryMs) : await fetch(strip.path);
      const blob = reply?.status === 200 && (await reply.blob());
      await drawn;
      if (blob && filming) drawn = drawViews(strip, blob).catch(() => blankViews(strip.names));
    } catch {
      await sleep(stateEveryMs);
    }
  }
}

// Each label takes the first row with room for it, or is left out.
const faultShading = {
  id: "faultShading",
  beforeDatasetsDraw({ ctx, chartArea, scales }) {
    const pixel = (seconds) => Math.min(Math.max(scales.x.getPixelForValue(seconds), chartArea.left), chartArea.right);
    const rowEnds = Array(labelRows).fill(-Infinity);
    ctx.save();
    ctx.font = "11px system-ui";
    for (const fault of faults.filter((each) => each.until_s > scales.x.min)) {
      ctx.fillStyle = "#5d68771c";
      ctx.fillRect(pixel(fault.at_s), chartArea.top, pixel(fault.until_s) - pixel(fault.at_s), chartArea.height);
      const { width } = ctx.measureText(fault.what);
      const left = Math.min(pixel(fault.at_s) + 2, chartArea.right - width);
      const row = rowEnds.findIndex((end) => end <= left);
      if (row < 0) continue;
      rowEnds[row] = left + width + 6;
      ctx.fillStyle = "#5d6877";
      ctx.fillText(fault.what, left, chartArea.top + labelRowHeight * (row + 1) - 2);
    }
    ctx.restore();
  },
};

function tickEveryTenSeconds(axis) {
  axis.ticks = [];
  for (let value = 10 * Math.ceil(axis.min / 10); value <= axis.max; value += 10) axis.ticks.push({ value });
}

const line = (label, colour, style) => ({ label, data: [], borderColor: colour, backgroundColor: colour, borderWidth: 2, pointRadius: 0, ...style });
const chart = new Chart("spend", {
  type: "line",
  data: { datasets: [line("cap", colours.red, { borderDash: [6, 4], borderWidth: 1.5 }), line("the worst stream", colours.blue)] },
  options: {
    events: [],
    plugins: { legend: lineLegend },
    scales: {
      x: { type: "linear", afterBuildTicks: tickEveryTenSeconds, ticks: { callback: (value) => `${value} s` } },
      y: { ...shareAxis(), suggestedMax: 0.12 },
    },
  },
  plugins: [faultShading],
});

function showSpend(run) {
  const last = run.spend.at(-1);
  if (!last) return;
  const { x } = chart.options.scales;
  x.max = Math.max(chartSpanS, last.at_s);
  x.min = x.max - chartSpanS;
  faults = run.faults;
  chart.data.datasets[0].data = [x.min, x.max].map((at) => ({ x: at, y: run.cap }));
  chart.data.datasets[1].data = run.spend.filter((each) => each.at_s >= 1).map((each) => ({ x: each.at_s, y: ratio(each.cellular_bytes, each.stream_bytes) }));
  chart.update();
  byId("spend-note").textContent =
    `The stream nearest its cap sent ${kilobytes(last.cellular_bytes)} kB over cellular in the last 10 s: ${percent(ratio(last.cellular_bytes, last.stream_bytes), 1)} of its video.`;
}

function showViews(views, live) {
  const caption = (name, figure, note) => {
    const [large, small] = byId(name).querySelector("header").lastElementChild.children;
    large.textContent = figure;
    small.textContent = note;
  };
  caption("camera", count(views.frames), "frames");
  for (const name of viewNames.slice(1)) {
    const { missed } = views[name];
    const lost = live && views[name].lost;
    caption(name, `${percent(ratio(missed, views.frames), 1)} missed`, lost ? "view lost" : counted(missed, "frame"));
    byId(name).classList.toggle("lost", lost);
  }
}

function showRelays(run, ended) {
  byId("relays").replaceChildren(...run.relays.map((relay) => element("tr", [
    element("th", [`Relay ${relay.site}`, element("small", relay.site === run.site ? "the convoy's site" : "a neighbour")]),
    ended ? element("td", "stopped") : element("td", `● ${relay.state}`, relay.state === "running" ? "held" : "broken"),
    element("td", ended || relay.state === "down" ? "" : counted(relay.cars, "connection")),
  ])));
  byId("relay-note").textContent = `${counted(run.repairs, "packet")} repaired so far.`;
}

function showLedger({ rows, unsure, final }, relays) {
  const sure = final ? "The final bill in kB, as the checker judged it." : "Billed kB, read from a majority of the relays.";
  byId("ledger-note").textContent = unsure ? `Too few relays ${final ? "answered the last query" : "can answer just now, since some are down or still catching up"}. The ledger gives no total rather than a low one.` : sure;
  byId("ledger").hidden = Boolean(unsure);
  if (unsure) return;
  const sum = (chosen) => kilobytes(chosen.reduce((total, row) => total + row.bytes, 0));
  const tableRow = (label, chosen) => element("tr", [
    element("th", label),
    ...relays.map(({ site }) => element("td", sum(chosen.filter((row) => row.site === site)))),
    element("th", sum(chosen)),
  ]);
  const cars = [...new Set(rows.map((row) => row.car))];
  byId("ledger").replaceChildren(
    element("tr", ["", ...relays.map(({ site }) => `Site ${site}`), "All"].map((name) => element("th", name))),
    ...cars.map((car) => tableRow(`Car ${car}`, rows.filter((row) => row.car === car))),
    tableRow("All", rows),
  );
}

// The views are blanked with those words, if there are any. Otherwise the camera runs.
function showPhase(words, blank) {
  byId("verdict").textContent = words;
  filming = !blank;
  blankWords = blank ?? "VIEW LOST";
  for (const button of buttons) button.disabled = !filming || finishing;
  if (!filming) blankViews();
}

function showNews(happening) {
  const refused = performance.now() < refusal.until;
  byId("news").className = refused ? "refusal" : "";
  byId("news").textContent = refused ? refusal.words : happening.length ? `Now: ${happening.join(", ")}` : "";
}

// keeper.js serves these copies once the demo has exited. A browser that cannot keep them only loses the reload.
async function keepForReload(reportPath) {
  const [verdict, reports] = await Promise.all([caches.open(cacheName), caches.open("reports")]);
  await navigator.serviceWorker.register("/keeper.js");
  await Promise.all([navigator.serviceWorker.ready, verdict.addAll(["/", "/state"]), reports.add(reportPath)]);
  await Promise.all((await reports.keys()).slice(0, -reportsKept).map((old) => reports.delete(old)));
}

// Another demo may have had this port before, and its verdict must not pass for this one's.
async function forgetEarlierDemo() {
  await caches.delete(cacheName);
}

// The text is laid out for a terminal, whose indents would wrap badly on a phone.
function verdictLine(text) {
  const [, outcome, promise] = text.match(/^ {2}(held|BROKEN) +(.*)/) ?? [];
  if (outcome) return element("div", [element("b", outcome === "held" ? "✓ held" : "✗ BROKEN", outcome.toLowerCase()), ` ${promise}`], "whole");
  return text.startsWith(" ") ? element("small", text.trim()) : element("div", text, "whole");
}

// The demo exits once this page has its results, so the link is to a copy of the report. The keeper's copy outlasts a reload.
async function showVerdict({ passed, text, files, report: reportPath }, views) {
  over = true;
  const report = await fetch(reportPath).then((reply) => reply.blob()).catch(() => null);
  showPhase(passed ? "Every promise held" : "A promise was broken", "THE DEMO HAS ENDED");
  document.title = `${byId("verdict").textContent}: sidelink demo`;
  byId("verdict").className = passed ? "held" : "broken";
  if (report) Object.assign(byId("report"), { href: URL.createObjectURL(report), hidden: false });
  byId("result").hidden = false;
  byId("words").replaceChildren(...text.trimEnd().split("\n").map(verdictLine));
  byId("rates").textContent = views
    ? `The verdict counts all six cars that watched in the convoys, and the one at the corner. The views below count only the one in each convoy on which the bursts fell, which missed ${percent(ratio(views.repaired.missed, views.frames), 1)} with cellular repairs and ${percent(ratio(views.both.missed, views.frames), 1)} with both paths.`
    : "";
  byId("files").textContent = files;
  window.scrollTo(0, 0);
  await keepForReload(reportPath).then(() => { byId("report").href = reportPath; }, () => {});
}

function showRun({ run, views, ledger }, ended) {
  const live = !ended && run.now_s < run.end_s;
  if (views) showViews(views, live);
  showSpend(run);
  showRelays(run, ended);
  if (ledger) showLedger(ledger, run.relays);
  if (!live) refusal.until = 0;
  showNews([...new Set(run.faults.filter((fault) => live && run.now_s < fault.until_s).map((fault) => fault.what))]);
  byId("warning").hidden = !live || run.lag_ms <= 1;
  byId("warning").title = `The emulator is often ${run.lag_ms.toFixed(1)} ms late.`;
  if (ended) return;
  if (!live) showPhase("Finishing: the verdict takes about 10 s", "THE CAMERA HAS STOPPED");
  else if (finishing) showFinishing();
  else if (run.now_s > 0) showPhase(`Live: ${run.now_s.toFixed(0)} s of at most ${run.end_s} s`);
}

function showFinishing() {
  showPhase("Finishing: the camera stops once any fault is over");
}

// It goes on in a hidden tab, so that the demo or its verdict is there when the visitor comes back.
async function followState() {
  let last = {};
  while (!over) {
    const press = pressing;
    await press;
    const state = await fetch("/state").then((reply) => reply.json()).catch(() => null);
    if (press !== pressing) continue; // it may be from before that press
    finishing = Boolean(state?.finishing);
    if (state && !state.verdict && Object.keys(last).length === 0) await forgetEarlierDemo().catch(() => {});
    last = state ?? last;
    byId("picture").textContent = last.picture ?? "";
    if (last.run) showRun(last, !state || Boolean(state.verdict));
    if (!state) showPhase("The demo is not running", "THE DEMO HAS ENDED");
    else if (state.verdict) await showVerdict(state.verdict, state.views);
    else await put(`/watching/${tab}`);
    await sleep(stateEveryMs);
  }
}

for (const button of buttons) {
  button.addEventListener("click", async () => {
    if (button.id === "finish") {
      finishing = true;
      showFinishing();
    }
    pressing = put(`/buttons/${button.id}`);
    const { error } = await pressing;
    refusal = error ? { words: `Not just now: ${error}.`, until: performance.now() + refusalLastsMs } : { until: 0 };
  });
}
blankViews();
// The demo exits once we have left, so nothing may be asked of it after that.
Promise.all([followState(), ...strips.map(followPictures)]).then(() => put(`/leaving/${tab}`));
