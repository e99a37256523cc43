// Log-log plots.

/**
 * Returns empty axes.
 * @param {number} width
 * @param {number} height
 * @param {Axis} across
 * @param {Axis} up
 */
function logPlot(width, height, across, up) {
  const left = 58, right = width - 18, top = 12, bottom = height - 40;
  // What lies outside the axes is cut off, and never moved onto them. This only keeps 0 and infinity finite.
  const far = 1e6;
  /** @type {(axis: Axis, start: number, end: number) => (value: number) => number} */
  const scale = (axis, start, end) => value =>
    start + (end - start) * Math.log(Math.min(far * axis.to, Math.max(axis.from / far, value)) / axis.from) / Math.log(axis.to / axis.from);
  const x = scale(across, left, right), y = scale(up, bottom, top);
  /** @type {(axis: Axis, draw: (value: number, stroke: string, text: string | false) => Child) => Child} */
  const ticks = (axis, draw) => {
    const roomy = axis.to / axis.from <= 2000;
    /** @type {Child[]} */
    const drawn = [];
    for (let decade = Math.floor(Math.log10(axis.from)); 10 ** decade <= axis.to; decade++) {
      for (let digit = 1; digit < 10; digit++) {
        const value = Number(`${digit}e${decade}`), named = digit === 1 || roomy && (digit === 2 || digit === 5);
        if (value < axis.from || value > axis.to) continue;
        const text = axis.format ? axis.format(value) : value.toLocaleString('en', { maximumSignificantDigits: 1 });
        drawn.push(draw(value, digit === 1 ? '#b9c0c9' : colours.faint, named && text));
      }
    }
    return drawn;
  };
  const root = svg('svg', { width, height, viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': `${up.title} against ${across.title}` },
    ticks(across, (v, stroke, text) => [
      svg('path', { d: `M${x(v)} ${top}V${bottom}`, stroke }), text && label(x(v), bottom + 14, text, { 'text-anchor': 'middle' })]),
    ticks(up, (v, stroke, text) => [
      svg('path', { d: `M${left} ${y(v)}H${right}`, stroke }), text && label(left - 5, y(v) + 4, text, { 'text-anchor': 'end' })]),
    svg('rect', { x: left, y: top, width: right - left, height: bottom - top, fill: 'none', stroke: colours.line }),
    label((left + right) / 2, height - 8, across.title, { 'text-anchor': 'middle' }),
    label(-(top + bottom) / 2, 12, up.title, { 'text-anchor': 'middle', transform: 'rotate(-90)' }));
  /** @param {Child[]} children */
  const add = (...children) => fill(root, {}, children);
  const frame = { x: left, y: top - 1, width: right - left, height: bottom - top + 2 }, inside = svg('svg', { ...frame, viewBox: Object.values(frame).join(' ') });
  add(inside);
  /** @type {(points: number[][], attributes: Attributes, name?: string) => Element} */
  const line = (points, attributes, name) => fill(inside, {}, [svg('path', {
    d: 'M' + points.map(([a, b]) => `${x(a).toFixed(1)} ${y(b).toFixed(1)}`).join('L'), fill: 'none', ...attributes,
  }, name && svg('title', {}, name))]);
  return { root, x, y, add, line, top, bottom, right };
}

/** @type {(element: Overcurrent, shapes: Shapes) => Shapes[string]} */
const shapeOf = (element, shapes) => shapes[`${element.curve} ${element.flat_at ?? 0} ${element.flat_up_to ?? 0}`];

/**
 * An element's time in seconds, on the fastest (0) or the slowest (1) edge of its band.
 * @param {Overcurrent} element
 * @param {Shapes} shapes
 * @param {number} edge
 * @param {number} current
 */
function operateTime(element, shapes, edge, current) {
  if (current < element.pickup_a) return Infinity;
  const { points, adder_s } = shapeOf(element, shapes)[edge];
  const multiple = current / element.pickup_a, next = points.findIndex(point => point[0] > multiple);
  let unit = next < 0 ? points[points.length - 1][1] : Infinity;
  if (next > 0) {
    const [[m0, t0], [m1, t1]] = points.slice(next - 1);
    unit = t0 * (t1 / t0) ** (Math.log(multiple / m0) / Math.log(m1 / m0));
  }
  const times = (element.stages ?? []).filter(stage => current >= stage.pickup_a).map(stage => stage.delay_s);
  return Math.min(element.tms * unit + adder_s + (element.adder_s ?? 0), element.backstop_s || Infinity, ...times);
}

/**
 * Plots a primary's slowest edge and its backup's fastest, with faults marked.
 * @param {string} title
 * @param {Curves[]} relays
 * @param {Shapes} shapes
 * @param {MarkedFault[]} faults
 */
function timeCurrent(title, relays, shapes, faults) {
  const working = relays.flatMap(r => [...r.groups.map(g => g.element), ...r.fast]).filter(e => e !== undefined);
  const seen = faults.flatMap(f => f.backup[1] === null ? [f.primary] : [f.primary, f.backup]), marked = seen.map(([current]) => Math.max(1, current));
  const corners = working.flatMap(e => [e, ...e.stages ?? []]).map(stage => stage.pickup_a);
  const from = 0.7 * Math.min(...corners, ...marked), to = Math.max(20 * from, 1.8 * Math.max(...corners, ...marked));
  const times = [...seen.map(([, time]) => time ?? 0), ...working.flatMap(e => [e.backstop_s, ...(e.stages ?? []).map(stage => stage.delay_s)])].filter(time => time > 0);
  const plot = logPlot(570, 420, { from, to, title },
    { from: Math.min(0.01, ...times.map(time => time / 1.5)), to: Math.max(10, ...times.map(time => 1.5 * time)), title: 'Operate time (s)' });
  /** @type {(element: Overcurrent, edge: number) => number[][]} */
  const curve = (element, edge) => {
    const steps = [element, ...element.stages ?? []].flatMap(stage => [stage.pickup_a * 0.99999, stage.pickup_a]);
    const start = element.pickup_a * shapeOf(element, shapes)[edge].points[0][0];
    const spread = Array.from({ length: 161 }, (_, i) => 1.00001 * start * (to / start) ** (i / 160));
    return [...steps, 0.99999 * start, ...spread].sort((a, b) => a - b).map(current => [current, operateTime(element, shapes, edge, current)]);
  };
  relays.forEach(({ name, key, colour, groups, active, normal, fast }, role) => {
    /** @type {(element: Overcurrent | undefined, edge: number, what: string, attributes: Attributes) => unknown} */
    const draw = (element, edge, what, attributes) => element &&
      plot.line(curve(element, edge), { stroke: colour, ...attributes }, `${name}, ${what}, ${key}, ${edge ? 'slowest' : 'fastest'} edge`);
    for (const { number, element } of groups) {
      if (number === active) {
        draw(element, 1 - role, `group ${number}`, { 'stroke-width': 2.5, class: 'active' });
        draw(element, role, `group ${number}`, { class: 'band' });
      } else {
        draw(element, 1 - role, `group ${number}`, { opacity: 0.35, 'stroke-dasharray': number === normal && '5 3' });
      }
    }
    fast.forEach((element, i) => draw(element, 1 - role, `group ${active} fast shot ${i + 1}`, { 'stroke-width': 2, 'stroke-dasharray': '1 3', class: 'fast' }));
  });
  const beyond = plot.x(Math.max(...marked));
  if (faults.length > 0) plot.add(svg('path', { d: `M${beyond} ${plot.top}H${plot.right}V${plot.bottom}H${beyond}z`, fill: '#eceff3', opacity: 0.7 }));
  for (const { name, primary, backup, needed_s, wait_s } of faults) {
    const x = plot.x(Math.max(1, primary[0]));
    // The fault with less current is the slower one, so its name goes below its times.
    const side = faults.some(other => other.primary[0] > primary[0]) ? -1 : 1;
    plot.add(svg('path', { d: `M${x} ${plot.top}V${plot.bottom}`, stroke: colours.line, 'stroke-dasharray': '2 3' }),
      label(side < 0 ? 5 - plot.bottom : -plot.top - 5, x - 4, `${name} ${amps(primary[0])}`, { class: 'halo', transform: 'rotate(-90)', 'text-anchor': side > 0 && 'end' }),
      [primary, backup].map(([current, seconds], i) => seconds !== null &&
        svg('circle', { cx: plot.x(current), cy: Math.min(plot.bottom, plot.y(seconds)), r: 4, fill: relays[i].colour, stroke: '#fff' })));
    if (primary[1] === null || backup[1] === null) continue;
    if (needed_s === -Infinity || primary[1] > (wait_s ?? Infinity)) continue; // a fuse that is given up, or in its band, has no margin
    const margin = backup[1] - primary[1], low = Math.min(plot.bottom, plot.y(primary[1])), high = Math.min(plot.bottom, plot.y(backup[1]));
    const colour = margin < needed_s - 2e-4 ? colours.bad : colours.good;
    plot.add(svg('path', { d: `M${x - 4} ${low}h8m-4 0V${high}m-4 0H${Math.max(x + 4, plot.x(backup[0]))}`, stroke: colour, 'stroke-width': 2, fill: 'none' }),
      label(x + 6 * side, (low + high) / 2 + 4, `${margin.toFixed(3)} s`,
        { class: 'halo margin', 'text-anchor': side < 0 && 'end', style: `fill:${colour};font-weight:600` }));
  }
  return plot.root;
}

/**
 * Shows what share of each series was still waiting, by time.
 * @param {Series[]} series
 * @param {number} limitMs
 */
function tailPlot(series, limitMs) {
  const times = series.flatMap(s => s.steps.map(step => step.ms));
  const from = 10 ** Math.floor(Math.log10(Math.max(0.1, Math.min(1, ...times)))), to = 2 * Math.max(limitMs, ...times);
  const floor = Math.max(1e-6, Math.min(1e-3, ...series.map(s => 10 ** Math.floor(-Math.log10(s.count)))));
  const plot = logPlot(900, 360, { from, to, title: 'Time since the change was due (ms)' },
    { from: floor, to: 1, title: 'Still waiting', format: share => `${Number((100 * share).toPrecision(1))}%` });
  plot.line([[limitMs, 1], [limitMs, 0.01], [to, 0.01]], { stroke: colours.bad, 'stroke-dasharray': '5 3' });
  plot.add(label(plot.x(limitMs) - 5, plot.y(0.01) + 4, `99% within ${limitMs} ms`, { class: 'halo', 'text-anchor': 'end', style: `fill:${colours.bad}` }));
  for (const { colour, steps } of series) {
    let waiting = 1;
    const points = steps.flatMap(({ ms, share }) => [[ms, waiting], [ms, waiting = 1 - share]]);
    plot.line([[from, 1], ...points, ...(waiting > 1e-12 ? [[to, waiting]] : [])], { stroke: colour, 'stroke-width': 2, class: 'series' });
  }
  return plot.root;
}
