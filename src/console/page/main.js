// Shows the page that the address names, and keeps it fresh.
import { bill } from "./bill.js";
import { cars, oneCar } from "./cars.js";
import { drawAll } from "./charts.js";
import { compare } from "./compare.js";
import { thisMonth } from "./month.js";
import { now } from "./now.js";
import { address, finding, note } from "./parts.js";
import * as words from "./words.js";

const REFRESH_MS = 5000;
const SLOW_MS = 900;
const PATIENCE_MS = 20000;
// Those that read the ledger themselves do so only when they are asked to.
const PAGES = [
  [/^\/month$/, thisMonth, true], [/^\/cars$/, cars, true], [/^\/cars\/(\d+)$/, oneCar, false],
  [/^\/compare$/, compare, true], [/^\/bill$/, bill, false], [/^/, now, true],
];

const main = document.querySelector("main");
const lost = document.getElementById("lost");
let turn = 0; // of the latest showing; earlier ones give up
let shown = { hash: null };

class Refusal extends Error {}

// It asks again for as long as the ledger is being read.
async function get(path, mine) {
  const response = await fetch(new URL(path.replace(/^\//, ""), location.origin + location.pathname), { signal: AbortSignal.timeout(PATIENCE_MS) });
  const body = await response.json();
  if (!response.ok) throw new Refusal(body.error);
  if (mine !== turn) throw new Refusal("another page was asked for");
  return body.reading ? get(body.next, mine) : body;
}

function failure(error) {
  if (!(error instanceof Refusal)) throw error;
  return finding({ health: "fair", what: `${error.message[0].toUpperCase()}${error.message.slice(1)}.` });
}

const isInUse = () => (main.contains(document.activeElement) && document.activeElement.matches("input, select")) || !getSelection().isCollapsed;

async function show(isRefresh = false) {
  const mine = ++turn;
  const hash = location.hash;
  const url = new URL(hash.slice(1).replace(/^\/*/, "/"), "http://page");
  const [pattern, build, refreshes] = PAGES.find(([each]) => each.test(url.pathname));
  const parameters = Object.fromEntries(url.searchParams);
  const go = (changes) => { location.hash = address(url.pathname, { ...parameters, ...changes }); };
  const page = { parameters, go, failure, get: (path) => get(path, mine) };
  for (const link of document.querySelectorAll("nav a")) {
    if (link.hash.split("/")[1] === url.pathname.split("/")[1]) link.setAttribute("aria-current", "page");
    else link.removeAttribute("aria-current");
  }
  const slow = setTimeout(() => !isRefresh && mine === turn && main.replaceChildren(note("Reading…")), SLOW_MS);
  try {
    const nodes = await build(page, ...url.pathname.match(pattern).slice(1)).catch(failure);
    if (mine !== turn) return;
    if (!isRefresh || !isInUse()) {
      const top = shown.build === build ? scrollY : 0;
      main.replaceChildren(...[nodes].flat(Infinity).filter(Boolean));
      drawAll();
      scrollTo(0, top);
      if (shown.hash !== hash && page.reveal) document.getElementById(page.reveal)?.scrollIntoView({ block: "nearest" });
      shown = { hash, build, at: Date.now() };
    }
    lost.hidden = true;
  } catch (error) {
    if (mine !== turn) return;
    lost.textContent = `The console does not answer (${error.message}).${shown.at ? ` What you see is from ${words.clock(shown.at)}.` : ""}`;
    lost.hidden = false;
  } finally {
    clearTimeout(slow);
  }
  main.classList.toggle("old", !lost.hidden);
  if ((refreshes && !page.isCostly) || !lost.hidden) setTimeout(() => mine === turn && show(true), REFRESH_MS);
}

document.getElementById("find").addEventListener("submit", (event) => {
  event.preventDefault();
  const hash = `#/cars/${Number(event.target.car.value)}`;
  if (location.hash === hash) show();
  else location.hash = hash;
});
addEventListener("hashchange", () => show());
addEventListener("resize", drawAll);
show();
