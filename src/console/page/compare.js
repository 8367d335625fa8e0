// The month's figures by group, release or site, each beside those of all the others.
import { address, asOf, controls, csvLink, doubting, doubts, el, figure, heading, mainCause, note, section, share, table } from "./parts.js";
import * as words from "./words.js";

const VIEW_ENOUGH_S = 3600;

export async function compare(page) {
  const { by = "group", from, to } = page.parameters;
  const ofSenders = page.parameters.of === "senders" && by !== "site";
  const path = ofSenders ? "v1/senders" : "v1/splits";
  page.isCostly = ofSenders;
  const [month, splits] = await Promise.all(["v1/month", address(path, { by, from, to })].map(page.get));
  const perHour = (row) => words.bytes(row.view_wanted_s > 0 ? (3600 * row.bytes) / row.view_wanted_s : null);
  const isTotal = (row) => row === splits.total;
  const sureness = (row) => doubting(splits, row.view_wanted_s < VIEW_ENOUGH_S && "Under an hour of view says little.");
  const beside = (write, other) => (row) => [write(row), !isTotal(row) && by !== "site" && el("small", {}, `others ${other(row.others)}`)];
  const shareOf = (key) => beside((row) => share(row[key], sureness(row)), (others) => words.percent(others[key]));
  const name = (row) => {
    if (isTotal(row)) return "The whole fleet";
    return el("a", { href: by === "site" ? address("#/", { site: row.site }) : address("#/cars", { [by]: row.name }) }, row.name ?? "No site");
  };
  const days = ofSenders ? { type: "date" } : { type: "date", min: month.from, max: month.to };
  if (by === "site") splits.rows.sort((a, b) => b.view_lost_share - a.view_lost_share);
  return [
    heading("h1", "Compare", asOf(ofSenders ? splits : month)), doubts(splits),
    controls(page, ["by", "By", "group", [["group", "Group"], ["release", "Release"], ["site", "Site"]]],
      by !== "site" && ["of", "Count", "", [["", "what the cars saw"], ["senders", "the streams that they sent"]]],
      ["from", "From", splits.from, days], ["to", "To", splits.to, days]),
    section("splits", `By ${by}`, !ofSenders && csvLink("v1/splits", { by, from, to }), table([
      ["Name", name, "words"],
      by !== "site" && ["Cars", (row) => [words.count(row.cars),
        row.cars_with_settings < row.cars && el("small", {}, `${words.count(row.cars_with_settings)} have the settings`)]],
      ["View wanted", (row) => figure(words.span(row.view_wanted_s), splits)],
      ["View lost", shareOf("view_lost_share")],
      ["Frames missed", shareOf("missed_share")],
      ["Per hour of view", beside((row) => figure(perHour(row), sureness(row)), perHour)],
      ["Spent", (row) => [figure(words.bytes(row.bytes), splits), el("small", {}, words.money(row.bytes, month))]],
      ["Main cause", mainCause, "words long"],
    ].filter(Boolean), [...splits.rows, splits.total], "", (row) => isTotal(row) && "sum"),
    by === "group" && note(splits.rows.length === 0 && "The settings have no groups. ",
      "To try a setting on a few cars, give a group ", el("code", {}, "percent = 1"), " in settings.toml, and compare from its first whole day. ",
      "A sender's setting, such as its bitrate, shows in the streams that it sent."),
    by !== "site" && note(`On every day, a car counts under the ${by === "group" ? "groups" : "release"} that it has now.`)),
  ];
}
