// Fills report.html from the run's data. Text from the run goes in as text nodes, never as markup.
/* global Chart, colours, byId, percent, count, counted, ratio, element, shareAxis, lineLegend */
"use strict";

const { summary, charts } = JSON.parse(document.getElementById("data").textContent);
const { run, frames: video, cellular } = summary;
const axisWidth = window.innerWidth < 600 ? 72 : 120; // the same for every timeline, so that they line up

const words = (name) => name.replaceAll("_", " ");
const capitalised = (text) => text[0].toUpperCase() + text.slice(1);
const row = (tag, cells) => element("tr", cells.map((cell) => element(tag, cell)));
const faultWords = {
  kill: "the relay is killed",
  power_cut: "the relay loses power",
  pause: "the relay is frozen",
  cut: "the relay is cut off",
  lag: "the relay is too slow",
  drop_repairs: "the relay drops repairs",
  flood: "the relay is flooded",
  slow_disk: "the relay's disk is slow",
  full_disk: "the relay's disk is full",
  cell_outage: "there is no cellular service",
  kill_car: "the car's program is killed",
  pause_car: "the car's program is frozen",
  clock_step: "the car's clock jumps",
  stall_uplink: "the car's uplink is held up",
  slow_leg: "the car's cellular is slowed",
  detour: "the car strays to another site",
  relay_clock_step: "the relay's clock jumps",
  retire: "the site is retired",
  replace: "a machine with an empty disk replaces the relay",
  twin: "a second machine takes turns with the relay",
};
const faultsUnfoldedMax = 30;
const sameMomentS = 0.05;
const stageLooks = {
  camera: ["camera", colours.grey],
  encoding: ["encoding, until the first packet", "#7a4fb0"],
  radio: ["the rest, and the radio", colours.blue],
  noticing: ["the radio, and noticing the loss", "#7fb2e5"],
  request: ["request", "#d9b926"],
  granting: ["granting", "#1c2430"],
  uplink: ["cellular, up to the relay", colours.orange],
  downlink: ["cellular, down", colours.red],
  decoding: ["decoding after the last packet", colours.green],
};
const useWords = {
  uploads: "repairs, sent up",
  repairs: "repairs, sent down",
  releases: "orders to reuse a repair",
  requests: "requests for repairs",
  probes: "checks of the path",
  notices: "senders' answers",
  heartbeats: "keep-alives and billing",
  handshakes: "connecting to relays",
};

function showHeader() {
  const someLackResends = summary.groups.some((group) => group.description.includes("without resends"));
  const onSlots = summary.groups.filter((group) => group.description.includes("on C-V2X"));
  document.title = `${run.scenario}: sidelink report`;
  byId("name").textContent = run.scenario;
  byId("setting").textContent = [
    run.mode === "sim" ? "Simulated" : "Real processes",
    `seed ${run.seed}`,
    `${run.duration_s} s`,
    counted(run.cars, "car"),
    counted(run.sites, "relay"),
    counted(cellular.streams, "stream"),
    ...(onSlots.length > 0 ? [`on C-V2X${onSlots.length < summary.groups.length ? " in some groups" : ""}`] : []),
    run.repair ? "with cellular repair" : "no cellular repair",
    run.adaptive ? "frames may shrink" : "frames of fixed size",
    ...(run.direct_resend ? [`with resends on the direct link${someLackResends ? " in some groups" : ""}`] : []),
  ].join(" · ");
  const broken = Object.values(summary.violations).filter(Boolean).length;
  byId("verdict").textContent = summary.passed ? "Every promise held" : `${counted(broken, "promise")} broken`;
  byId("verdict").className = summary.passed ? "held" : "broken";
  byId("outcome").textContent = charts.outcome;
  byId("warning").hidden = summary.harness_lag_ms_p99 <= 1;
  byId("warning").textContent =
    `The machine was too small for this run: the emulator was often ${summary.harness_lag_ms_p99.toFixed(1)} ms late, so more frames were missed than should be.`;
  byId("raw").textContent = JSON.stringify(summary, null, 2);
}

// A viewer that never had a frame counts with the time that it watched, so the true wait is longer.
function firstFrame() {
  const never = `${count(video.viewings_without_a_frame)} of ${counted(video.viewings, "viewer")} never had one`;
  if (video.shown === 0) return ["none", never];
  const time = `${video.first_ms_p99.toFixed(0)} ms`;
  return [time, video.viewings_without_a_frame > video.viewings / 100 ? `or more: ${never}` : "or less, for 99 viewers in 100"];
}

function showTiles() {
  const resends = video.resent > 0 ? `, and ${count(video.resent)} more by resends` : "";
  const tiles = [
    ["Frames missed", percent(video.missed_share), `${count(video.due - video.shown)} of ${count(video.due)}`],
    ["Frames saved", count(video.rescued), `by repairs${resends}; the direct link alone would have missed ${percent(video.ceiling.direct_only_missed_share)}`],
    ["Time blank", percent(video.blank_share), "a view blanks after 200 ms"],
    ["Smooth views", percent(video.smooth_views_share, 0), "of spans of 10 s had no gap of over 183 ms"],
    ...(run.adaptive ? [
      ["Reduced pictures", percent(video.reduced_share), `of those shown; on average ${percent(video.view_share, 0)} of the picture was at full resolution`],
      ["Small frames", percent(video.small_share), "of those shown had under half the usual bytes"],
    ] : []),
    ["Cellular bytes", percent(cellular.share), `of the video's; ${(cellular.bytes / 1e6).toFixed(1)} MB in all`],
    ["First frame in", ...firstFrame()],
  ];
  for (const [label, value, note] of tiles) byId("tiles").append(element("div", [label, element("b", value), element("small", note)]));
}

function showPromises() {
  const cases = (list, promise, prefix) => list
    .filter((detail) => detail.promise === promise)
    .flatMap(({ clause, count: all, examples }) => [
      element("small", `${prefix} ${counted(all, "time")} (${words(clause)})${all > examples.length ? `. The first ${examples.length}` : ""}:`),
      ...examples.map((example) => element("small", `At ${example.at_s.toFixed(3)} s, ${example.what}`)),
    ]);
  for (const [promise, violations] of Object.entries(summary.violations)) {
    byId("promises").append(element("tr", [
      element("th", charts.promises[promise].words),
      violations ? element("td", `✗ broken ${counted(violations, "time")}`, "broken") : element("td", "✓ held", "held"),
      element("td", [
        charts.promises[promise].evidence,
        ...cases(summary.violation_details, promise, "Broken"),
        ...cases(summary.set_aside, promise, "Allowed by the promise"),
      ]),
    ]));
  }
}

function showReasons() {
  const missed = video.due - video.shown;
  byId("reason-note").textContent = missed
    ? "Each frame is put down to the first thing that went wrong. A burst is a spell of extra loss on the direct link."
    : "None was.";
  if (!missed) return;
  byId("reasons").append(
    row("th", ["Reason", "Frames", "Of all missed", "In a burst"]),
    ...charts.reasons.map((reason) => row("td", [
      capitalised(reason.words), count(reason.frames), percent(reason.frames / missed, 0), count(reason.in_burst),
    ])),
  );
}

function showGroups() {
  const columns = {
    "Group": (group, number) => `${number}. ${group.description}`,
    "Frames": (group) => count(group.frames.due),
    "Missed": (group) => percent(group.frames.missed_share),
    "Missed by the worst 1% of cars": (group) => percent(group.frames.worst_missed_share),
    "Saved by a repair": (group) => count(group.frames.rescued),
    ...(run.direct_resend ? { "Saved by a resend": (group) => count(group.frames.resent) } : {}),
    "Time blank": (group) => percent(group.frames.blank_share),
    "Smooth views": (group) => percent(group.frames.smooth_views_share, 0),
    "Mbps": (group) => group.video.mbps_mean.toFixed(2),
    "Reduced pictures": (group) => percent(group.frames.reduced_share, 0),
    "Picture at full resolution": (group) => percent(group.frames.view_share, 0),
    "Time waiting for the channel": (group) => percent(group.channel?.waiting_share ?? 0),
    "Cellular bytes": (group) => percent(group.cellular.share),
    "Repair bytes wasted": (group) => percent(group.cellular.late_share + group.cellular.spurious_share),
  };
  byId("groups").append(
    row("th", Object.keys(columns)),
    ...summary.groups.map((group, number) => row("td", Object.values(columns).map((cell) => cell(group, number)))),
  );
  for (const cell of byId("groups").querySelectorAll("td")) cell.dataset.label = Object.keys(columns)[cell.cellIndex];
}

const isSlew = (fault) => fault.what === "clock_step" && fault.until_s > fault.at_s;
const isInstant = (fault) => fault.what.endsWith("clock_step") && !isSlew(fault);
const outlastsTheRun = (fault) => fault.until_s === null || fault.until_s > run.duration_s;
const faultEnd = (fault) => Math.max(isInstant(fault) ? 0 : fault.until_s ?? run.duration_s, fault.at_s + run.duration_s / 400);

const faultShading = {
  id: "faultShading",
  beforeDatasetsDraw({ ctx, chartArea, scales }) {
    const pixel = (seconds) => Math.min(scales.x.getPixelForValue(seconds), chartArea.right);
    ctx.save();
    ctx.fillStyle = "#5d68771c";
    ctx.beginPath();
    for (const fault of charts.faults) ctx.rect(pixel(fault.at_s), chartArea.top, pixel(faultEnd(fault)) - pixel(fault.at_s), chartArea.height);
    ctx.fill();
    ctx.restore();
  },
};

const timeAxis = () => ({ type: "linear", min: 0, max: run.duration_s, ticks: { callback: (value) => `${value} s` } });
const fixWidth = (scale) => { scale.width = axisWidth; };

function drawTimeline(id, lines) {
  const datasets = lines.map(({ label, colour, values, style }) => ({
    label,
    data: values.map((y, second) => ({ x: second + 0.5, y })),
    borderColor: colour,
    backgroundColor: colour,
    borderWidth: 2,
    pointRadius: values.length > 1 ? 0 : 3,
    ...style,
  }));
  new Chart(id, {
    type: "line",
    data: { datasets },
    options: {
      interaction: { mode: "index", intersect: false },
      scales: { x: timeAxis(), y: { ...shareAxis(), afterFit: fixWidth } },
      plugins: { legend: lineLegend },
    },
    plugins: [faultShading],
  });
}

function drawTimelines() {
  const over = (parts, wholes) => parts.map((part, second) => ratio(part, wholes[second]));
  drawTimeline("frames", [
    { label: "missed", colour: colours.orange, values: over(charts.missed, charts.due) },
    { label: "saved by a repair", colour: colours.green, values: over(charts.rescued, charts.due) },
  ]);
  drawTimeline("spend", [
    { label: "cap", colour: colours.red, values: charts.due.map(() => run.budget_share), style: { borderDash: [6, 4], borderWidth: 1.5 } },
    { label: "the worst stream's 10 s window", colour: colours.blue, values: charts.worst_window_share.map((share) => share || null), style: { spanGaps: true } },
    { label: "all streams, each second", colour: colours.grey, values: over(charts.cellular_bytes, charts.stream_bytes) },
  ]);
}

// The checker lists a fault once for each site that it hits. Here those become one fault again.
function gatherFaults() {
  const gathered = [];
  const near = (one, other) => Math.abs(one - other) < sameMomentS;
  for (const fault of charts.faults) {
    const site = fault.where.match(/^site (\d+)$/)?.[1];
    const same = site && gathered.find((each) => each.sites.length > 0 && !each.sites.includes(site) && each.what === fault.what &&
      each.receiver === fault.receiver && each.how === fault.how && near(each.at_s, fault.at_s) && near(faultEnd(each), faultEnd(fault)));
    if (same) same.sites.push(site);
    else gathered.push({ ...fault, sites: site ? [site] : [] });
  }
  return gathered;
}

const faultName = (fault) => (isSlew(fault) ? "the car's clock is slewed" : faultWords[fault.what] ?? `the ${words(fault.what)}`);

// Cars are numbered from 1, as in the ledger, and positions in a convoy from 0.
const carsAt = (position) => (run.convoys === 1 ? `car ${position + 1}` : `position ${position}`);

function faultPlace({ sites, where }) {
  if (sites.length === 0) return where.replace(/ \(.*/, "");
  if (sites.length === 1) return `site ${sites[0]}`;
  if (sites.length === run.sites) return "every site";
  return sites.length > 3 ? `${sites.length} sites` : `sites ${sites.sort((a, b) => a - b).join(", ")}`;
}

function listFaults(faults, handoffs) {
  const items = faults.map((fault) => {
    const digits = !isInstant(fault) && !outlastsTheRun(fault) && fault.until_s - fault.at_s < 0.2 ? 3 : 1;
    const at = fault.at_s.toFixed(digits);
    const span = isInstant(fault) ? `At ${at} s` : outlastsTheRun(fault) ? `From ${at} s on` : `${at} to ${fault.until_s.toFixed(digits)} s`;
    const whom = fault.receiver ? `for ${carsAt(fault.receiver)} ${run.convoys === 1 ? "" : "of each convoy "}` : "";
    return element("li", `${span}: ${faultName(fault)}, ${whom}${fault.sites.length > 0 ? "at" : "in"} ${faultPlace(fault)}. ${fault.how}`);
  });
  const later = items.splice(faultsUnfoldedMax);
  if (later.length > 0) items.push(element("li", [element("details", [element("summary", counted(later.length, "later fault")), element("ul", later)])]));
  if (handoffs > 0) items.push(element("li", `Cars were handed off to another site ${counted(handoffs, "time")}.`));
  byId("fault-list").append(...items);
}

// Faults of different kinds that overlap at one place go into rows of their own, so that none hides another.
function faultRows(faults) {
  const rows = [];
  const clash = (one, other) => one.what !== other.what && one.at_s < faultEnd(other) && other.at_s < faultEnd(one);
  for (const fault of faults) {
    const place = fault.receiver ? carsAt(fault.receiver) : faultPlace(fault);
    const row = rows.find((each) => each.place === place && !each.faults.some((other) => clash(fault, other)));
    if (row) row.faults.push(fault);
    else rows.push({ place, faults: [fault] });
  }
  return rows.sort((a, b) => a.place.localeCompare(b.place, "en", { numeric: true }));
}

function drawFaults() {
  const faults = gatherFaults();
  const handoffs = charts.handoffs.reduce((sum, each) => sum + each, 0);
  listFaults(faults, handoffs);
  byId("fault-note").textContent = faults.length === 0
    ? "None was injected."
    : summary.failovers.with_fault === 0 ? "No car took up a neighbour's relay because of them." : `Cars took up a neighbour's relay ${counted(summary.failovers.with_fault, "time")} because of them.`;
  const rows = faultRows(faults);
  const palette = [colours.red, colours.blue, colours.orange, colours.green, "#7a4fb0", "#8a6a3c", "#e07a9a", "#d9b926", "#1c2430", "#7fb2e5"];
  const datasets = [...new Set(faults.map(faultName))].map((label, number) => ({
    label,
    backgroundColor: palette[number % palette.length],
    data: rows.flatMap((row, y) => row.faults.filter((fault) => faultName(fault) === label).map((fault) => ({ x: [fault.at_s, faultEnd(fault)], y: `${y}` }))),
  }));
  if (handoffs > 0) {
    const data = charts.handoffs.flatMap((each, second) => (each > 0 ? [{ x: [second, second + 1], y: `${rows.length}` }] : []));
    datasets.push({ label: "a second with handoffs", backgroundColor: colours.grey, data });
    rows.push({ place: "handoffs" });
  }
  const figure = byId("faults").parentElement;
  figure.hidden = rows.length === 0;
  if (figure.hidden) return;
  const legendsToARow = Math.max(1, Math.floor(figure.clientWidth / 200));
  figure.style.height = `${70 + 26 * rows.length + 22 * Math.floor(datasets.length / legendsToARow)}px`;
  new Chart("faults", {
    type: "bar",
    data: { labels: rows.map((_, y) => `${y}`), datasets },
    options: {
      indexAxis: "y",
      datasets: { bar: { barThickness: 16, grouped: false } },
      scales: { x: timeAxis(), y: { afterFit: fixWidth, ticks: { autoSkip: false, callback: (y) => rows[y].place } } },
      plugins: { tooltip: { callbacks: { title: ([item]) => rows[item.label].place } } },
    },
  });
}

function drawBars(id, labels, datasets) {
  byId(id).parentElement.style.height = `${Math.max(250, 70 + 32 * labels.length)}px`;
  const inLines = (label) => label.match(/\S.{0,17}(?= |$)|\S+/g);
  new Chart(id, {
    type: "bar",
    data: { labels: labels.map(inLines), datasets },
    options: {
      indexAxis: "y",
      maxBarThickness: 28,
      scales: { x: shareAxis(), y: { grid: { display: false }, ticks: { autoSkip: false } } },
      plugins: { legend: { display: false }, tooltip: { callbacks: { title: ([item]) => labels[item.dataIndex] } } },
    },
  });
}

function drawBreakdowns() {
  drawBars("uses", Object.keys(cellular.bytes_by_use).map((use) => useWords[use] ?? use), [
    { data: Object.values(cellular.bytes_by_use).map((bytes) => ratio(bytes, cellular.stream_bytes)), backgroundColor: colours.blue },
  ]);
  const { ceiling } = video;
  drawBars("ceiling", ["direct link alone", "this run", "ideal, within the cap", "ideal, saving up without limit"], [{
    data: [ceiling.direct_only_missed_share, video.missed_share, ceiling.missed_share, ceiling.missed_share_no_window],
    backgroundColor: [colours.grey, colours.orange, colours.green, colours.green],
  }]);
}

function drawAges() {
  const { p50, p99, max } = video.age_ms;
  byId("age-note").textContent = video.shown === 0 ? "No frame was shown." : `Half were under ${p50.toFixed(1)} ms old, and 99% under ${p99.toFixed(1)} ms. The oldest was ${max.toFixed(1)} ms.`;
  const stale = (ms) => ms === charts.ages.length - 1;
  new Chart("ages", {
    type: "bar",
    data: {
      labels: charts.ages.map((_, ms) => (stale(ms) ? `over ${ms} ms` : `${ms} ms`)),
      datasets: [{ label: "frames", data: charts.ages.map((shown) => shown || null), backgroundColor: charts.ages.map((_, ms) => (stale(ms) ? colours.red : colours.blue)) }],
    },
    options: {
      plugins: { legend: { display: false } },
      scales: {
        x: { grid: { display: false }, ticks: { autoSkip: false, maxRotation: 0, callback: (ms) => (ms % 10 === 0 ? `${ms} ms` : "") } },
        y: { type: "logarithmic", min: 0.5, ticks: { callback: (value) => (/^10*$/.test(value) ? count(value) : null) } },
      },
    },
  });
}

function drawStages() {
  const rows = Object.entries({ "came whole": video.stages_ms.whole, "was repaired": video.stages_ms.repaired })
    .filter(([, stages]) => Object.keys(stages).length > 0);
  const total = (stages) => Object.values(stages).reduce((sum, ms) => sum + ms, 0).toFixed(1);
  byId("stage-note").textContent = rows.map(([name, stages]) => `A frame that ${name} took ${total(stages)} ms on average.`).join(" ");
  const used = Object.entries(stageLooks).filter(([stage]) => rows.some(([, stages]) => stages[stage] > 0));
  byId("stage-table").append(
    row("th", ["Stage", ...rows.map(([name]) => capitalised(name))]),
    ...used.map(([stage, [label]]) => row("td", [label, ...rows.map(([, stages]) => (stage in stages ? `${stages[stage].toFixed(1)} ms` : ""))])),
  );
  const datasets = used.map(([stage, [label, backgroundColor]]) => ({ label, backgroundColor, data: rows.map(([, stages]) => stages[stage] ?? 0) }));
  new Chart("stages", {
    type: "bar",
    data: { labels: rows.map(([name]) => name), datasets },
    options: {
      indexAxis: "y",
      maxBarThickness: 48,
      scales: { x: { stacked: true, max: 50, ticks: { maxRotation: 0, autoSkipPadding: 12, callback: (ms) => `${ms} ms` } }, y: { stacked: true, grid: { display: false } } },
    },
  });
}

showHeader();
showTiles();
showPromises();
showReasons();
showGroups();
drawTimelines();
drawFaults();
drawBreakdowns();
drawAges();
drawStages();
document.body.dataset.charts = Object.keys(Chart.instances).length;
