// Figures and times as people read them.

export const count = (number) => number.toLocaleString("en");
export const several = (number, plural) => `${count(number)} ${number === 1 ? plural.slice(0, -1) : plural}`;
export const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1);

export function duration(seconds) {
  if (seconds < 90) return `${Math.round(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  if (minutes < 90) return `${minutes} min`;
  return minutes < 48 * 60 ? `${Math.floor(minutes / 60)} h ${minutes % 60} min` : several(Math.round(minutes / 24 / 60), "days");
}

/** A moment in UTC, with its date unless that is today's. */
export function clock(milliseconds) {
  const [day, time] = new Date(milliseconds).toJSON()?.split(/[T.]/) ?? [];
  if (!day) return "a far future";
  return new Date().toJSON().startsWith(day) ? `${time} UTC` : `${day} ${time} UTC`;
}

/** When and how soon a later block is expected, given the latest one's timestamp. A far one's seconds would only flicker. */
export function expected(latestMs, dueInMs) {
  const time = clock(latestMs + dueInMs);
  return [dueInMs < 600_000 ? time : time.replace(/:\d\d UTC/, " UTC"), `in about ${duration(dueInMs / 1000)}`];
}

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${(bytes / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}
