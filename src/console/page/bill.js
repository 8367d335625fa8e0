// Any bill, a page at a time. It is read from the ledger when it is asked for.
import { address, asOf, carLink, controls, csvLink, doubts, el, figure, heading, note, section, table } from "./parts.js";
import * as words from "./words.js";

const ROWS = 50;
const GROUPINGS = ["day", "month", "car", "site", "car,day", "site,day", "car,stream,day"];

export async function bill(page) {
  const { by = "day", from, to, car, cursor } = page.parameters;
  const asked = { by, from, to, car };
  const form = (shown) => controls(page, ["by", "By", by, GROUPINGS.map((each) => [each, each.replaceAll(",", ", ")])],
    ["from", "From", shown.from ?? "", { type: "date" }], ["to", "To", shown.to ?? "", { type: "date" }],
    ["car", "Car", "", { inputmode: "numeric", placeholder: "all" }]);
  const lines = await page.get(address("v1/bill", { ...asked, cursor, limit: ROWS })).catch((error) => ({ error }));
  if (lines.error) return [heading("h1", "Bill"), form({}), page.failure(lines.error)];
  const exact = (key) => (row) => figure(words.count(row[key]), lines);
  const names = by.split(",").map((field, at) => [field[0].toUpperCase() + field.slice(1), (row) => {
    if (row === lines.total) return at === 0 && `All ${words.plural(lines.count, "line")}`;
    return { car: carLink(row.car), site: row.site_name ?? "No site" }[field] ?? row[field];
  }, "words"]);
  const [first, next] = [lines.first, lines.next].map((path) => path && Object.fromEntries(new URL(path, location.href).searchParams));
  return [
    heading("h1", "Bill", asOf(lines)), doubts(lines), form(lines),
    section("bill", "Cellular bytes", lines.count <= 5000 && csvLink("v1/bill", { ...first, limit: 5000 }), table([
      ...names, ["Up", exact("up_bytes")], ["Down", exact("down_bytes")], ["Together", exact("bytes")],
      "cost" in lines.total && ["Cost", (row) => figure(row.cost.toFixed(2), lines)], ["In open days", exact("open_bytes")],
    ].filter(Boolean), [...lines.rows, lines.total], "", (row) => row === lines.total && "sum"),
    next && note(el("a", { href: address("#/bill", next) }, `The next ${ROWS} lines`)),
    note("Days are those of UTC, and an open day can still grow. For one file of a long bill, run ", el("code", {}, "sidelink ledger --format csv"), ".")),
  ];
}
