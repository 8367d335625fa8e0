// The month's spending, against its limits and with its forecast.
import { chart, columns, path } from "./charts.js";
import { address, asOf, doubting, doubts, el, figure, heading, meter, note, section, shape, share, table, tile } from "./parts.js";
import * as words from "./words.js";

const DAY_MS = 86400000;

const toneOf = (row) => (row.stopped ? "bad" : row.limit_reached_on || row.bytes >= 0.8 * (row.limit_bytes ?? Infinity) ? "fair" : "");
const basis = (row) => (row.forecast_whole_days ? `the last ${words.plural(row.forecast_whole_days, "whole day")}` : "less than a whole day");
const forecast = (row, month) =>
  figure(words.bytes(row.forecast_bytes), doubting(month, row.forecast_rough && `It goes by ${basis(row)} only.`));

function outlook(row) {
  if (row.stopped) return "repairs have stopped";
  if (row.limit_reached_on) return `${row.forecast_rough ? "may reach" : "reaches"} the limit on ${words.day(row.limit_reached_on)}`;
  if (!row.limit_bytes) return "there is no limit";
  return row.forecast_whole_days ? "stays within the limit" : "too early to tell";
}

export function spendingTiles(month) {
  const fleet = month.rows[0];
  const ofLimit = fleet.limit_bytes && `${words.percent(fleet.bytes / fleet.limit_bytes)} of ${words.bytes(fleet.limit_bytes)}`;
  const beside = (number, text) => [words.money(number, month), text].filter(Boolean).join(" · ");
  return [
    tile(`Spent this month, at ${words.clock(fleet.bytes_as_of)}`, figure(words.bytes(fleet.bytes), month), beside(fleet.bytes, ofLimit), fleet.stopped ? "bad" : ""),
    tile("Forecast for the month", forecast(fleet, month), beside(fleet.forecast_bytes, outlook(fleet)), toneOf(fleet)),
  ];
}

function charts(month) {
  const fleet = month.rows[0];
  const at = (time) => (Date.parse(time) - Date.parse(month.from)) / DAY_MS;
  const length = at(month.to) + 1;
  const marks = Array.from({ length }, (_, index) => [index + 0.5, words.day(Date.parse(month.from) + index * DAY_MS)]);
  const now = [at(month.as_of), fleet.bytes];
  let sum = 0;
  const past = month.days.filter((day) => at(day.day) < now[0]).flatMap((day) => [[at(day.day), sum], [at(day.day) + 1, (sum += day.bytes)]]);
  const spent = [[0, 0], ...past.filter(([when]) => when < now[0]), now];
  // A limit far above the spending would flatten it.
  const limit = fleet.limit_bytes < 4 * fleet.forecast_bytes_high && fleet.limit_bytes;
  const daily = (key, write, least, toned) => chart({
    label: key, height: 170, length, top: Math.max(least, ...month.days.map((day) => day[key])), write, marks,
    plot: columns(month.days.filter((day) => day[key] !== null).map((day) =>
      ({ at: at(day.day), value: day[key], tone: toned && words.toneOf(day[key]), title: `${words.day(day.day)}: ${write(day[key])}` }))),
  });
  return [
    section("spending", "Spending so far, and the forecast", null, chart({
      label: "Spending", height: 260, length, top: Math.max(fleet.forecast_bytes_high, limit, 1000), write: words.bytes, marks,
      plot: (x, y) => [
        shape("path", { class: "band", d: path([now, [length, fleet.forecast_bytes_low], [length, fleet.forecast_bytes_high]], x, y) }),
        shape("path", { class: "line dashed", d: path([now, [length, fleet.forecast_bytes]], x, y) }),
        limit && shape("path", { class: "line bad", d: path([[0, limit], [length, limit]], x, y) }),
        limit && shape("text", { class: "label", x: x(0) + 6, y: y(limit) + (y(limit) < 40 ? 16 : -7) }, `The limit, ${words.bytes(limit)}`),
        shape("path", { class: "line", d: path(spent, x, y) }),
      ],
    }), note(`The dashed line goes on at the pace of ${basis(fleet)}, as if no limit stopped it. `,
      fleet.forecast_whole_days > 1 && `The lightest and the heaviest of them would give ${words.bytes(fleet.forecast_bytes_low)} ` +
        `and ${words.bytes(fleet.forecast_bytes_high)}. `, "Days are those of UTC.")),
    el("div", { class: "pair" },
      section("days", "Spent each day", note(`As of ${words.clock(month.as_of)}`), daily("bytes", words.bytes, 1000, "")),
      section("lost-days", "View lost each day", null, daily("view_lost_share", words.percent, 0.02, true))),
  ];
}

function limits(month) {
  const name = (row) => (row.group === null ? "The fleet" : el("a", { href: address("#/cars", { group: row.group }) }, row.group));
  return section("limits", "Limits", null, table([
    ["Of", name, "words"],
    ["Spent", (row) => figure(words.bytes(row.bytes), month)],
    ["Limit", (row) => [words.bytes(row.limit_bytes), el("small", {}, words.money(row.limit_bytes, month))]],
    ["Forecast", (row) => forecast(row, month)],
    ["Outlook", (row) => [meter(row.bytes / row.limit_bytes, row.forecast_bytes / row.limit_bytes, toneOf(row)),
      el("small", {}, `${words.percent(row.bytes / row.limit_bytes)} spent; ${outlook(row)}`)], "words long"],
  ], month.rows.filter((row) => row.limit_bytes), "Neither the fleet nor a group has a total_limit in settings.toml."),
  month.cars_near_limit + month.cars_heading_past_limit > 0 &&
    note(`Cars past 80% of their own limits: ${words.count(month.cars_near_limit)}, of which ${words.count(month.cars_at_limit)} have stopped. ` +
      `Cars whose pace will reach them: ${words.count(month.cars_heading_past_limit)}.`));
}

export async function thisMonth(page) {
  const month = await page.get("v1/month");
  const total = month.total;
  const perThousand = total.frames_rescued > 0 && (1000 * total.bytes) / total.frames_rescued;
  return [
    heading("h1", new Date(month.from).toLocaleDateString("en-GB", { month: "long", year: "numeric", timeZone: "UTC" }), asOf(month)),
    doubts(month),
    el("div", { class: "tiles" }, spendingTiles(month),
      tile("View lost", share(total.view_lost_share, month), `of ${words.span(total.view_wanted_s)} wanted, with ${words.plural(month.cars, "car")}`),
      tile("Frames rescued", figure(words.count(total.frames_rescued), month),
        perThousand && `${words.money(perThousand, month) || words.bytes(perThousand)} for each thousand`)),
    limits(month), charts(month),
  ];
}
