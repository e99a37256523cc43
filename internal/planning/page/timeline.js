// Groups over time.

const outOfService = 'out of service: bypassed, dead, frozen or inactive';

/**
 * A rollout may give a relay a group that it had not when the run began.
 * @type {(track: Track, group: number) => TrackGroup}
 */
const trackGroup = (track, group) => group === 0 ? { role: outOfService, use: '' } : track.groups[group - 1] ?? { role: 'a group of a later plan', use: '' };

/**
 * Gives a colour to each role that a group has. Relays give the same mode different numbers.
 * @param {Track[]} tracks
 */
function roleColours(tracks) {
  const usual = new Map([['normal: default', groupColour(1, 1)], ['does not trip', '#2b3038'], [outOfService, groupColour(0, 0)]]);
  const roles = new Set(tracks.flatMap(t => [...t.groups, ...t.moves.map(move => trackGroup(t, move.group))].map(g => g.role)));
  return new Map([...roles.add(outOfService)].sort().map(role => {
    const leased = /^normal: leased group (\d+)$/.exec(role);
    // A mode's colour follows from its name alone, so that it is the same on every feeder.
    const code = [...role].reduce((sum, letter) => (sum + letter.charCodeAt(0)) * 137 % 1000003, 0);
    return [role, usual.get(role) ?? (leased ? groupColour(Number(leased[1]), Infinity) : `hsl(${code % 360} 55% ${44 + 4 * (code % 7)}%)`)];
  }));
}

/**
 * Draws tracks and marks between two times.
 * @param {Track[]} tracks
 * @param {Mark[]} marks
 * @param {number} from
 * @param {number} to
 * @param {(from: number, to: number) => void} zoom is called after a drag
 * @param {(text: string) => void} tell is called with what is pointed at
 */
function timeline(tracks, marks, from, to, zoom, tell) {
  const left = 130, right = 1130, row = 15, lanes = ['failure', 'fault', 'violation'], top = 24 + lanes.length * row + 6;
  const bottom = top + tracks.length * row, paints = roleColours(tracks);
  /** @param {number} at */
  const x = at => left + (right - left) * Math.min(1, Math.max(0, (at - from) / (to - from)));
  /** @param {PointerEvent} event */
  const timeAt = event => from + (to - from) * Math.min(1, Math.max(0, (event.offsetX - left) / (right - left)));

  /** @type {(track: Track, y: number) => Child} */
  const bars = (track, y) => {
    // One path for each colour, and one bar at most for each half pixel, however busy the relay.
    const paths = new Map();
    let reached = left;
    track.moves.forEach((move, i) => {
      const start = Math.max(reached, x(move.at)), end = x(track.moves[i + 1]?.at ?? to);
      if (end <= start) return;
      reached = Math.max(end, start + 0.5);
      paths.set(move.group, `${paths.get(move.group) ?? ''}M${start.toFixed(1)} ${y}H${reached.toFixed(1)}v${row - 2}H${start.toFixed(1)}z`);
    });
    return [...paths].map(([group, d]) => svg('path', { d, fill: paints.get(trackGroup(track, group).role), class: 'bars' }));
  };
  /** @param {Mark} m */
  const mark = m => {
    const start = x(m.from), width = Math.max(2, x(m.to) - start), paint = m.kind === 'failure' ? '#7b3fb0' : m.kind === 'fault' ? '#e08a00' : colours.bad;
    /** @type {(y: number, height: number, opacity: number) => Element} */
    const bar = (y, height, opacity) => svg('rect', { x: start, y, width, height, fill: paint, opacity, class: m.kind }, svg('title', {}, `${m.from.toFixed(3)} to ${m.to.toFixed(3)} s: ${m.text}`));
    return [(m.relay < 0 || m.kind === 'fault') && bar(24 + lanes.indexOf(m.kind) * row, row - 3, 0.7), m.relay >= 0 && bar(top + m.relay * row + 4, row - 10, 1)];
  };
  const rough = (to - from) / 10, decade = 10 ** Math.floor(Math.log10(rough)), step = decade * ([1, 2, 5].find(n => n * decade >= rough) ?? 10);
  const ticks = [];
  for (let n = Math.ceil(from / step); n * step <= to; n++) {
    ticks.push(label(x(n * step), 12, `${Number((n * step).toPrecision(9))} s`, { 'text-anchor': 'middle' }),
      svg('path', { d: `M${x(n * step)} 17V${bottom}`, stroke: '#1c2430', opacity: 0.15, 'pointer-events': 'none' }));
  }

  const brush = svg('rect', { y: 17, height: bottom - 17, fill: colours.primary, opacity: 0.2, 'pointer-events': 'none' });
  /** @type {number | undefined} */
  let anchor;
  /** @param {PointerEvent} event */
  const point = event => {
    const at = timeAt(event), track = tracks[Math.floor((event.offsetY - top) / row)], move = track?.moves.findLast(m => m.at <= at);
    if (anchor !== undefined) fill(brush, { x: x(Math.min(anchor, at)), width: Math.abs(x(at) - x(anchor)) }, []);
    if (move) tell(`${track.name}: ${move.group ? `group ${move.group} (${trackGroup(track, move.group).use || trackGroup(track, move.group).role})` : 'out of service'} since ${move.at.toFixed(4)} s`);
  };
  /** @param {PointerEvent} event */
  const release = event => {
    if (anchor === undefined) return;
    const span = [anchor, timeAt(event)].sort((a, b) => a - b);
    anchor = undefined;
    if (x(span[1]) - x(span[0]) > 3) zoom(span[0], span[1]);
  };
  return svg('svg', {
    width: right + 30, height: bottom + 4, viewBox: `0 0 ${right + 30} ${bottom + 4}`, role: 'img', 'aria-label': 'Groups over time', style: 'cursor:crosshair',
    onpointerdown: event => { anchor = timeAt(event); }, onpointermove: point, onpointerup: release,
  },
  lanes.map((kind, i) => label(left - 6, 34 + i * row, `${kind}s`, { 'text-anchor': 'end', style: 'font-weight:600' })),
  tracks.map((track, i) => [label(left - 6, top + i * row + 10, shorten(track.name, 19), { 'text-anchor': 'end' }), bars(track, top + i * row)]),
  ticks, marks.filter(m => m.to >= from && m.from <= to).map(mark), brush);
}
