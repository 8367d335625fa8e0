// The first page: how each site is doing, and why.
import { chart, columns } from "./charts.js";
import { map } from "./map.js";
import { spendingTiles } from "./month.js";
import {
  address, badge, controls, csvLink, doubts, el, facts, figure, finding, heading, meter, note, section, share, table, tile,
} from "./parts.js";
import * as words from "./words.js";

const HEALTHS = ["down", "bad", "fair", "unknown", "good", "idle"];
const SITES_SHOWN = 12;

function causes(site) {
  const all = Object.entries(site.missed_by_cause).map(([name, frames]) => [words.cause(name), frames]);
  all.push(["no cause known", site.frames_missed - all.reduce((sum, [, frames]) => sum + frames, 0)]);
  const some = all.filter(([, frames]) => frames > 0).sort((a, b) => b[1] - a[1]);
  return site.frames_missed > 0 && [el("h3", {}, "Missed frames, by cause"), el("div", { class: "bars" },
    some.map(([name, frames]) => [el("span", {}, name), meter(frames / site.frames_missed), el("span", {}, words.count(frames))]))];
}

function history(site) {
  const moments = site.history.filter((moment) => moment.frames_due > 0);
  if (moments.length < 2) return null;
  const end = Date.parse(site.as_of);
  const minutes = Math.max(10, Math.ceil((end - Date.parse(moments[0].at)) / 600000) * 10);
  const at = (time) => (time - end) / 10000 + 6 * minutes - 1;
  const all = moments.map((moment) => {
    const value = moment.frames_missed / moment.frames_due;
    return { at: at(Date.parse(moment.at)), value, tone: words.toneOf(value), title: `${words.clock(moment.at)}: ${words.percent(value)}` };
  });
  const marks = [0.9, 0.7, 0.5, 0.3, 0.1].map((back) => end - back * minutes * 60000).map((time) => [at(time), words.clock(time)]);
  return [el("h3", {}, `Frames missed in the last ${minutes} minutes`), chart({
    label: "Frames missed", height: 120, length: 6 * minutes, top: Math.max(0.04, ...all.map((each) => each.value)),
    write: (value) => `${Math.round(100 * value)}%`, marks, plot: columns(all),
  })];
}

const detail = (site) => section("why", site.name, badge(site.health),
  site.detail.findings.map((each) => finding(each)), site.cars !== null && doubts(site),
  facts([
    ["Streams", words.count(site.streams)], ["Cars attached", words.count(site.cars)], ["Relay's load", words.percent(site.cpu_share)],
    ["Frames missed", share(site.missed_share, site)], ["Frames rescued", figure(words.count(site.frames_rescued), site)],
    ["Site number", String(site.site)],
  ]),
  causes(site), history(site));

export async function now(page) {
  page.reveal = page.parameters.site && "why";
  const [fleet, month] = await Promise.all([page.get("v1/sites"), page.get("v1/month").catch((error) => ({ error }))]);
  const all = fleet.rows.sort((a, b) =>
    HEALTHS.indexOf(a.health) - HEALTHS.indexOf(b.health) || b.missed_share - a.missed_share || a.site - b.site);
  const metros = [...new Set(all.map((site) => site.metro).filter(Boolean))].sort();
  const metro = metros.includes(page.parameters.metro) && page.parameters.metro;
  const sites = all.filter((site) => !metro || site.metro === metro);
  const chosen = sites.find((site) => String(site.site) === page.parameters.site) ?? sites[0];
  const linkTo = (site) => address("#/", { ...page.parameters, site: site.site });
  const troubled = HEALTHS.slice(0, 4).map((health) => [health, all.filter((site) => site.health === health).length]).filter(([, n]) => n);
  const shown = page.parameters.all ? sites : sites.slice(0, SITES_SHOWN);
  const total = fleet.total;
  return [
    heading("h1", "The fleet now", note(`The last half minute, as of ${new Date(fleet.as_of).toLocaleTimeString("en-GB")}`)),
    fleet.findings.map((each) => finding(each)),
    el("div", { class: "tiles" },
      tile("Healthy sites", `${all.length - troubled.reduce((sum, [, n]) => sum + n, 0)} of ${all.length}`,
        troubled.map(([health, n]) => `${n} ${health}`).join(", ") || "none has a trouble", troubled[0]?.[0]),
      tile("Frames missed", figure(words.percent(total.missed_share), fleet), `of ${words.count(total.frames_due)} due`,
        words.toneOf(total.missed_share)),
      month.error ? tile("This month", "–", month.error.message) : spendingTiles(month)),
    el("div", { class: "pair map" },
      section("map", "Sites", metros.length > 1 && controls(page, ["metro", "Metro", "", [["", "All"], ...metros.map((name) => [name, name])]]),
        map(sites, chosen, linkTo),
        el("div", { class: "legend" }, [...HEALTHS].reverse().map(badge), note("A larger dot has more streams. Choose one to see why."))),
      detail(await page.get(`v1/sites/${chosen.site}`))),
    section("sites", "Worst first", csvLink("v1/sites"), table([
      ["Site", (site) => el("a", { href: linkTo(site) }, site.name), "words"],
      ["Health", (site) => badge(site.health), "words"],
      ["Streams", (site) => words.count(site.streams)],
      ["Load", (site) => words.percent(site.cpu_share)],
      ["Missed", (site) => share(site.missed_share, site)],
      ["Why", (site) => !["good", "idle"].includes(site.health) && site.why, "words long"],
    ], shown, "", (site) => site === chosen && "chosen"),
    shown.length < sites.length && note(el("a", { href: address("#/", { ...page.parameters, all: 1 }) }, `Show all ${sites.length}`))),
  ];
}
