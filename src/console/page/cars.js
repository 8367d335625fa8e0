// The dearest and the worst-served cars, and one car's day.
import { chart, columns } from "./charts.js";
import {
  address, asOf, carLink, controls, csvLink, doubting, doubts, el, facts, figure, heading, note, section, share, table, tile, videoColumns,
} from "./parts.js";
import * as words from "./words.js";

const HOUR_MS = 3600000;
const ROWS = 10;

const named = (row) => [carLink(row.car), row.groups.length > 0 && el("small", {}, row.groups.join(", "))];

export async function cars(page) {
  const { group, release, period } = page.parameters;
  const limit = Math.min(Number(page.parameters.limit) || ROWS, 1000);
  const asked = (order) => ({ order, group, release, period });
  const [month, groups, releases, dearest, worst] = await Promise.all([
    "v1/month", "v1/splits?by=group", "v1/splits?by=release",
    ...["dearest", "worst"].map((order) => address("v1/cars", { ...asked(order), limit })),
  ].map(page.get));
  const choices = (splits) => [["", "All"], ...splits.rows.map((row) => [row.name, row.name])];
  const list = (order, title, answer, more) => section(order, title, csvLink("v1/cars", { ...asked(order), limit: 5000 }),
    table([["Car", named, "words"], ...more], answer.rows, "There is no such car in that period."),
    answer.next && limit < 1000 && note(el("a", { href: address("#/cars", { ...page.parameters, limit: 10 * limit }) }, "Show more"),
      ` of ${words.count(answer.count)}`));
  return [
    heading("h1", "Cars", asOf(month)), doubts(dearest),
    controls(page, ["period", "Period", "month", [["month", "This month"], ["today", "Today (UTC)"]]],
      groups.rows.length > 0 && ["group", "Group", "", choices(groups)], ["release", "Release", "", choices(releases)]),
    el("div", { class: "pair" },
      list("dearest", "Dearest", dearest, [
        ["Spent", (row) => figure(words.bytes(row.bytes), dearest)],
        month.price_per_gb && ["Cost", (row) => figure(words.money(row.bytes, month), dearest)],
        period !== "today" && ["Of its limit", (row) => words.percent(row.limit_bytes && row.bytes / row.limit_bytes)],
        ["Frames rescued", (row) => figure(words.count(row.frames_rescued), dearest)],
      ].filter(Boolean)),
      list("worst", "Worst served", worst, videoColumns(() => worst))),
  ];
}

const localDate = (time) => new Date(time - new Date(time).getTimezoneOffset() * 60000).toISOString().slice(0, 10);

// A driver speaks of local time, and the ledger's days are those of UTC.
async function dayOf(page, car, date) {
  const start = new Date(`${date}T00:00`);
  if (Number.isNaN(start.getTime())) throw new Error(`${date} is no date`);
  const [from, to] = [start.getTime(), start.setDate(start.getDate() + 1)];
  const utc = (time) => new Date(time).toISOString().slice(0, 10);
  const path = address(`v1/cars/${car}/hours`, { from: utc(from), to: utc(to - 1) });
  const day = await page.get(path);
  const hours = day.rows.filter((row) => Date.parse(row.hour) + HOUR_MS > from && Date.parse(row.hour) < to);
  const views = day.views.filter((view) => Date.parse(view.ended) >= from && Date.parse(view.began) < to);
  const sureness = (row) => doubting(day, row.shared_out && "A view went on into another hour, and is shared out by its length.");
  const nobody = ["Nobody ahead", (row) => row.nobody_ahead_s > 0 && words.span(row.nobody_ahead_s)];
  const bars = (value, tone) => columns(hours.filter((row) => value(row) > 0).map((row) => ({
    at: (Date.parse(row.hour) - from) / HOUR_MS, value: value(row) / 60, tone,
    title: `${words.clock(row.hour)}: ${words.span(row.view_shown_s)} shown of ${words.span(row.view_wanted_s)}`,
  })));
  const length = (to - from) / HOUR_MS;
  const when = (view) => (view.stream ? [...new Set([view.began, view.ended].map(words.clock))].join("–") : `In the hour from ${words.clock(view.began)}`);
  return [
    doubts(day),
    section("hours", "By the hour", note(`Times are those of ${words.zone}`),
      hours.length > 0 && [chart({
        label: "Minutes of view", height: 160, length, top: Math.max(1, ...hours.map((row) => row.view_wanted_s / 60)),
        write: (minutes) => `${Number(minutes.toFixed(1))} min`,
        marks: Array.from({ length }, (_, hour) => [hour, words.clock(from + hour * HOUR_MS)]),
        plot: (x, y) => [bars((row) => row.view_wanted_s, "bad")(x, y), bars((row) => row.view_shown_s, "good")(x, y)],
      }), el("div", { class: "legend" }, el("span", { class: "badge good" }, "with a picture"), el("span", { class: "badge bad" }, "without one"))],
      table([["Hour", (row) => `${words.clock(row.hour)}–${words.clock(Date.parse(row.hour) + HOUR_MS)}`, "words"], ...videoColumns(sureness), nobody],
        hours, "This car has reported no view on that day."),
      day.untimed.view_wanted_s > 0 && note(`${words.span(day.untimed.view_wanted_s)} of view came without a time of day.`),
      note("A car that could reach no relay, or had no stream, reports in its next stream.")),
    views.length > 0 && section("views", "Each view", null, table([
      ["When", when, "words"], ["Where", (view) => view.site_name, "words"], ...videoColumns(() => day),
      ["Frames rescued", (view) => words.count(view.frames_rescued)],
    ], views)),
  ];
}

// Its month is read anew, since the console's own reading may be from before it reached its limit.
function summary(known, month, bill) {
  const car = { ...known, ...bill.total, sure: known.sure && bill.sure, doubts: [...new Set([...known.doubts, ...bill.doubts])] };
  const settings = [...Object.entries(car.settings), ...(car.limit_bytes ? [["car_limit", words.bytes(car.limit_bytes)]] : [])]
    .map(([name, value]) => `${name} = ${value}`).join(", ");
  const ofLimit = car.limit_bytes && `${words.percent(car.bytes / car.limit_bytes)} of ${words.bytes(car.limit_bytes)}`;
  const top = [
    doubts(car),
    el("div", { class: "tiles" },
      tile("Spent this month", figure(words.bytes(car.bytes), car), [words.money(car.bytes, month), ofLimit].filter(Boolean).join(" · "),
        car.bytes >= 0.8 * (car.limit_bytes ?? Infinity) ? "fair" : ""),
      tile("View lost this month", share(car.view_lost_share, car), `of ${words.span(car.view_wanted_s)}; the fleet lost ${words.percent(month.total.view_lost_share)}`),
      tile("Frames missed", share(car.missed_share, car), `the fleet missed ${words.percent(month.total.missed_share)}`),
      tile("Frames rescued", figure(words.count(car.frames_rescued), car), "by cellular, this month")),
  ];
  const bottom = section("about", "About it", asOf(car), facts([
    ["Release", car.release], ["Groups", car.groups.join(", ") || "none"], ["Last seen, to the hour", words.dateAndClock(car.seen)],
    ["Credential ends", words.dateAndClock(car.credential_ends)],
    ["Settings", settings ? `${settings}${car.has_settings ? "" : " (not yet fetched)"}` : "its own config"],
  ]));
  return { top, bottom };
}

export async function oneCar(page, car) {
  const date = page.parameters.day ?? localDate(Date.now());
  const [about, day] = await Promise.all([
    Promise.all([`v1/cars/${car}`, "v1/month", `v1/bill?car=${car}&by=month&video=true`].map(page.get))
      .then((all) => summary(...all), (error) => ({ top: page.failure(error) })),
    dayOf(page, car, date).catch(page.failure),
  ]);
  return [heading("h1", `Car ${car}`, controls(page, ["day", "Day", date, { type: "date" }])), about.top, day, about.bottom];
}
