// What pages are made of. Text only ever becomes a text node, so no name can become markup.
import * as words from "./words.js";

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) node.addEventListener(name.slice(2), value);
    else if (name === "width%") node.style.width = `${value}%`;
    else if (value !== false && value !== undefined) node.setAttribute(name, value);
  }
  node.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return node;
}
export const el = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const shape = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Parameters that are empty are left out.
export function address(path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value || value === 0)).toString();
  return query ? `${path}?${query}` : path;
}

// `of` is anything with the API's `sure` and `doubts`.
export const figure = (text, of) =>
  of.sure || text === "–" || !text ? text : el("span", { class: "unsure", title: `Unsure. ${of.doubts.join(" ")}` }, text);
export const doubting = (of, doubt) => (doubt ? { sure: false, doubts: [...of.doubts, doubt] } : of);

export const share = (value, of) =>
  el("span", { class: value >= 0.05 && `toned ${words.toneOf(value)}` }, figure(words.percent(value), of));
export const badge = (health) => el("span", { class: `badge ${health}` }, health);
export const note = (...text) => el("p", { class: "note" }, text);
export const carLink = (car) => el("a", { href: `#/cars/${car}` }, `Car ${car}`);
export const csvLink = (path, parameters) =>
  el("a", { class: "note", href: address(path, { ...parameters, format: "csv" }), download: "sidelink.csv" }, "CSV");
export const heading = (tag, title, ...beside) => el("div", { class: "heading" }, el(tag, {}, title), beside);
export const section = (id, title, beside, ...body) => el("section", { id }, heading("h2", title, beside), body);
export const tile = (title, value, below, tone = "") =>
  el("div", { class: `tile ${tone}` }, el("small", {}, title), el("b", {}, value), el("small", {}, below));
export const facts = (pairs) =>
  el("div", { class: "facts" }, pairs.map(([name, value]) => el("div", {}, el("small", {}, name), value)));

const withCode = (text) => text.split("`").map((part, at) => (at % 2 ? el("code", {}, part) : part));
export const finding = ({ health, what, advice }, ...lead) =>
  el("div", { class: `finding ${health}` }, lead, withCode(what), advice && el("small", {}, withCode(advice)));
export const doubts = (of) => !of.sure && finding({ health: "fair", what: of.doubts.join(" ") }, el("b", {}, "Unsure. "));
export const asOf = (of) =>
  note(`As of ${words.clock(of.as_of)}`, of.next_reading && `, and read again at ${words.clock(of.next_reading)}`);

// Both are shares of the whole, and `ahead` is hatched.
export const meter = (done, ahead = 0, tone = "") =>
  el("div", { class: `meter ${tone}` },
    el("i", { class: "ahead", "width%": 100 * Math.min(ahead, 1) }), el("i", { "width%": 100 * Math.min(done, 1) }));

// A column is [title, cell of a row, class]. A class of "words" sets it left, and "long" gives it a phone's width.
export function table(columns, rows, empty, classOf = () => false) {
  if (rows.length === 0) return note(empty);
  const cell = (row) => ([title, value, kind]) => el("td", { class: kind, "data-label": title }, value(row));
  return el("table", {},
    el("thead", {}, el("tr", {}, columns.map(([title, , kind]) => el("th", { class: kind }, title)))),
    el("tbody", {}, rows.map((row) => el("tr", { class: classOf(row) }, columns.map(cell(row))))));
}

export function mainCause(row) {
  if (row.view_lost_cause && (row.view_lost_cause !== "loss" || !row.main_cause)) return words.cause(row.view_lost_cause);
  return row.view_lost_cause ? `radio loss, and ${words.cause(row.main_cause)}` : words.cause(row.main_cause);
}

// What became of video. `sureness` gives that of a row.
export const videoColumns = (sureness) => [
  ["View wanted", (row) => figure(words.span(row.view_wanted_s), sureness(row))],
  ["View lost", (row) => share(row.view_lost_share, sureness(row))],
  ["Frames missed", (row) => share(row.missed_share, sureness(row))],
  ["Main cause", mainCause, "words long"],
];

// Each control keeps its value in the page's address, so that any view can be linked to.
export function controls(page, ...fields) {
  const field = ([name, label, fallback, kind]) => {
    const onchange = (event) => page.go({ [name]: event.target.value.trim(), cursor: "" });
    const control = Array.isArray(kind)
      ? el("select", { name, onchange }, kind.map(([value, text]) => el("option", { value }, text)))
      : el("input", { name, onchange, ...kind });
    control.value = page.parameters[name] ?? fallback;
    return el("label", {}, label, control);
  };
  return el("div", { class: "controls" }, fields.filter(Boolean).map(field));
}
