// The sites by their positions, with no tiles from the internet. Colour is health, and size is the number of streams.
import { drawing } from "./charts.js";
import { shape } from "./parts.js";
import * as words from "./words.js";

const KM_PER_DEGREE = 111.2;
const LABEL_LETTERS_MAX = 22;

// In km east and south. Unless most sites have positions, all stand in rows.
function places(sites) {
  const placed = sites.filter((site) => site.latitude !== null);
  if (2 * placed.length <= sites.length) {
    const across = Math.ceil(Math.sqrt(sites.length * 1.6));
    return sites.map((site, at) => ({ site, x: at % across, y: Math.floor(at / across), inRows: true }));
  }
  const squeeze = Math.cos((placed.reduce((sum, site) => sum + site.latitude, 0) / placed.length / 180) * Math.PI);
  const east = (site) => ((site.longitude - placed[0].longitude + 540) % 360) - 180;
  return placed.map((site) => ({ site, x: east(site) * squeeze * KM_PER_DEGREE, y: -site.latitude * KM_PER_DEGREE }));
}

// Sites of one metro would hide each other on a continent's map.
function pushApart(spots, width, height) {
  for (let round = 0; round < (spots.length > 300 ? 3 : 30); ++round) {
    spots.forEach((one, at) => {
      for (const other of spots.slice(at + 1)) {
        const [dx, dy] = [other.x - one.x || Math.cos(at) / 10, other.y - one.y || Math.sin(at) / 10];
        const push = Math.max(0, (one.r + other.r + 2) / Math.hypot(dx, dy) - 1) / 2;
        [one.x, one.y, other.x, other.y] = [one.x - dx * push, one.y - dy * push, other.x + dx * push, other.y + dy * push];
      }
      one.x = Math.min(Math.max(one.x, one.r + 5), width - one.r - 5);
      one.y = Math.min(Math.max(one.y, one.r + 5), height - one.r - 5);
    });
  }
}

// The first spots get their labels first, and one that finds no room has none.
function labels(spots, width, height) {
  const taken = spots.map(({ x, y, r }) => [x - r, y - r, 2 * r, 2 * r]);
  const isFree = ([x, y, w, h]) => x >= 0 && x + w <= width && y >= 0 && y + h <= height &&
    !taken.some(([left, top, wide, high]) => x < left + wide && left < x + w && y < top + high && top < y + h);
  return spots.map(({ site, x, y, r }) => {
    const letters = [...site.name];
    const name = letters.length > LABEL_LETTERS_MAX ? `${letters.slice(0, LABEL_LETTERS_MAX - 1).join("")}…` : site.name;
    const told = site.missed_share !== null && (spots.length <= 16 || site.health !== "good");
    const text = told ? `${name} ${words.percent(site.missed_share)}` : name;
    const w = 6.6 * text.length;
    const left = Math.min(Math.max(x - w / 2, 0), width - w);
    const box = [[left, y + r + 3], [left, y - r - 17], [x + r + 5, y - 7], [x - r - 5 - w, y - 7]]
      .map((corner) => [...corner, w, 14]).find(isFree);
    if (!box) return null;
    taken.push(box);
    return shape("text", { class: "label", x: box[0] + w / 2, y: box[1] + 11, "text-anchor": "middle" }, text);
  });
}

function ruler(pixelsPerKm, height) {
  const km = 10 ** Math.floor(Math.log10(130 / pixelsPerKm));
  return [shape("path", { class: "ring", d: `M2 ${height - 4}h${km * pixelsPerKm}` }),
    shape("text", { x: 2, y: height - 10 }, km < 1 ? `${Math.round(km * 1000)} m` : `${km} km`)];
}

// `sites` has the worst first.
export function map(sites, chosen, linkTo) {
  return drawing("A map of the sites", (width) => {
    const spots = places([...sites].sort((a, b) => a.site - b.site)).sort((a, b) => sites.indexOf(a.site) - sites.indexOf(b.site));
    const range = (key) => [Math.min(...spots.map((spot) => spot[key])), Math.max(...spots.map((spot) => spot[key]))];
    const [[west, east], [north, south]] = [range("x"), range("y")];
    const height = Math.min(spots.length > 12 ? 500 : 410, 1.1 * width);
    const margin = spots.length > 12 ? 64 : 120;
    const scale = Math.min((width - margin) / (east - west || 1e-3), (height - margin) / (south - north || 1e-3));
    const streamsMax = Math.max(1, ...sites.map((site) => site.streams ?? 0));
    const radiusMax = Math.max(7, Math.min(20, Math.sqrt((width * height) / spots.length) / 5.5));
    for (const spot of spots) {
      spot.x = width / 2 + (spot.x - (west + east) / 2) * scale;
      spot.y = height / 2 + (spot.y - (north + south) / 2) * scale;
      spot.r = radiusMax * (0.5 + 0.5 * Math.sqrt((spot.site.streams ?? streamsMax / 2) / streamsMax));
    }
    pushApart(spots, width, height);
    const byId = new Map(spots.map((spot) => [spot.site.site, spot]));
    const links = spots.flatMap(({ site, x, y, inRows }) => site.detail.neighbours.filter((id) => !inRows && id > site.site && byId.has(id))
      .map((id) => shape("line", { class: "rule", x1: x, y1: y, x2: byId.get(id).x, y2: byId.get(id).y })));
    const dots = spots.map(({ site, x, y, r }) => shape("a", { href: linkTo(site), class: site.health },
      shape("title", {}, `${site.name}: ${site.why}`),
      site === chosen && shape("circle", { class: "ring", cx: x, cy: y, r: r + 2 }),
      shape("circle", { class: site.sure || site.health === "down" ? "site" : "site unsure", cx: x, cy: y, r }),
      shape("text", { class: "mark", x, y: y + 4, "text-anchor": "middle" }, { bad: "!", down: "×", unknown: "?" }[site.health])));
    return [height, [links, dots, labels(spots, width, height), !spots[0].inRows && spots.length > 1 && ruler(scale, height)]];
  });
}
