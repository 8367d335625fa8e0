// Charts in SVG. Each is drawn for the width that it gets, so its text has the same size on a phone.
import { el, shape } from "./parts.js";

const drawings = new WeakMap();

// `draw` gives the height and the shapes for a width.
export function drawing(label, draw) {
  const box = el("div", { class: "drawing" });
  drawings.set(box, () => {
    const [height, shapes] = draw(box.clientWidth);
    box.replaceChildren(shape("svg", { viewBox: `0 0 ${box.clientWidth} ${height}`, role: "group", "aria-label": label }, shapes));
  });
  return box;
}
export const drawAll = () => document.querySelectorAll(".drawing").forEach((box) => drawings.get(box)());

function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= least);
}

// `x` runs from 0 to `length`. `marks` are [x, text], and `plot` gives the shapes for the two scales.
export function chart({ label, height, length, top, write, marks, plot }) {
  return drawing(label, (width) => {
    const step = roundStep(top / 4);
    const steps = Math.ceil(top / step);
    const x = (at) => 54 + ((width - 66) * at) / length;
    const y = (value) => height - 22 - ((height - 32) * value) / (steps * step);
    const rules = Array.from({ length: steps + 1 }, (_, at) => [
      shape("line", { class: "rule", x1: x(0), x2: x(length), y1: y(at * step), y2: y(at * step) }),
      shape("text", { x: 48, y: y(at * step) + 4, "text-anchor": "end" }, write(at * step)),
    ]);
    const every = Math.ceil((marks.length * 52) / (width - 66));
    const below = marks.filter(([at], index) => index % every === 0 && x(at) < width - 20)
      .map(([at, text]) => shape("text", { x: x(at), y: height - 5, "text-anchor": "middle" }, text));
    return [height, [rules, below, plot(x, y)]];
  });
}

export const path = (points, x, y) => points.map(([at, value], index) => `${index ? "L" : "M"}${x(at)} ${y(value)}`).join("");

// Each is {at, value, tone, title}, and is one unit wide.
export const columns = (all) => (x, y) => all.map(({ at, value, tone = "", title }) => {
  const height = Math.max(y(0) - y(value), 2);
  const width = x(1) - x(0);
  return shape("rect", { class: `column ${tone}`, x: x(at + 0.12), width: Math.max(0.76 * width, 1), y: y(0) - height, height },
    shape("title", {}, title));
});
