// Numbers, times and causes as a person reads them. A figure that is not known is a dash.
const known = (write) => (value) => (value === null || value === undefined ? "–" : write(value));

export const count = known((number) => Math.round(number).toLocaleString("en"));
export const percent = known((share) => `${(100 * share).toFixed(share > 0 && share < 0.995 ? 1 : 0)}%`);

export const bytes = known((number) => {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(number, 1) * 1.0005) / 3));
  return `${Number((number / 1000 ** power).toPrecision(3))}\u00a0${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
});

export const span = known((seconds) => {
  if (seconds < 100) return `${Math.round(seconds)} s`;
  if (seconds < 6000) return `${Math.round(seconds / 60)} min`;
  return seconds < 360000 ? `${(seconds / 3600).toFixed(1)} h` : `${count(seconds / 3600)} h`;
});

// `month` has the price, if the settings give one.
export function money(number, month) {
  if (!month?.price_per_gb || number === null) return "";
  const cost = (number * month.price_per_gb) / 1e9;
  const digits = cost < 1000 ? 2 : 0;
  const text = cost.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });
  return `${cost > 0 && cost < 0.005 ? "under 0.01" : text} ${month.currency}`;
}

export const plural = (number, thing) => `${count(number)} ${thing}${number === 1 ? "" : "s"}`;
export const clock = (time) => new Date(time).toLocaleTimeString("en-GB", { hour: "2-digit", minute: "2-digit" });
export const dateAndClock = known((time) => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" }));
export const day = (date) => new Date(date).toLocaleDateString("en-GB", { day: "numeric", month: "short", timeZone: "UTC" });
export const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;

const CAUSES = {
  cap: "cellular cap spent",
  slow_cell: "slow cell",
  no_relay: "no relay",
  full_channel: "radio channel full",
  camera: "sender's camera",
  repairs_off: "repairs off",
  loss: "radio loss",
  unheard: "sender not heard",
  refused: "sender had three viewers",
  display: "own screen or computer",
};
export const cause = (name) => CAUSES[name] ?? name ?? "";

// The bounds are those of a site's health.
export const toneOf = (share) => (share === null ? "idle" : share < 0.05 ? "good" : share < 0.15 ? "fair" : "bad");
