// The one-line diagram of a feeder.

/**
 * @param {string} busbar
 * @param {DrawnRelay[]} relays
 * @param {(relay: number) => unknown} choose
 */
function oneLine(busbar, relays, choose) {
  const column = 186, row = 44;
  /** @type {number[]} */
  const roots = [];
  /** @type {number[][]} */
  const children = relays.map(() => []);
  relays.forEach((r, i) => (r.parent < 0 ? roots : children[r.parent]).push(i));
  // The longest branch runs straight on, as a trunk does.
  const reach = relays.map(() => 0);
  for (let i = relays.length - 1; i >= 0; i--) {
    children[i].sort((a, b) => reach[b] - reach[a]);
    reach[i] = 1 + (reach[children[i][0]] ?? 0) + 0.5 * relays[i].ties.length;
  }
  /** @type {Child[]} */
  const drawn = [];
  let rows = 0, widest = 0;
  /** @type {(i: number, depth: number, fromY?: number) => void} */
  const place = (i, depth, fromY) => {
    const r = relays[i], x = 24 + depth * column, y = 52 + rows * row, end = x + column;
    widest = Math.max(widest, end);
    drawn.push(conductor(`M${x} ${fromY ?? y}V${y}h10`, r.open ? relays[r.parent] : r), conductor(`M${x + 10} ${y}H${end - (children[i].length ? 0 : 14)}`, r),
      r.open && gap(x + 10, y), r.split && gap(end - 40, y),
      svg('g', { class: 'pick relay', onclick: () => choose(i) }, svg('title', {}, `${r.name}: group ${r.group ?? 'not known'} of ${r.groups}`),
        svg('rect', { x: x + 18, y: y - 9, width: 18, height: 18, fill: groupColour(r.unsure ? 0 : r.group ?? 0, r.normal ?? r.groups), 'stroke-dasharray': r.unsure && '3 2',
          stroke: r.colour ?? colours.line, 'stroke-width': r.colour ? 3.5 : 1 }),
        label(x + 27, y + 4, r.unsure ? `${r.group ?? ''}?` : r.group ?? '', { 'text-anchor': 'middle', style: !r.unsure && r.group !== null && r.group > 0 && r.group < Math.min(3, r.normal ?? r.groups) && 'fill:#fff' }),
        label(x + 18, y - 14, shorten(r.name, 24), { style: r.colour && `fill:${r.colour};font-weight:700` })),
      r.marks?.(x + 27, y), sources(r, x + 92, y),
      r.ties.map(tie => ({ ...tie, used: tie.state !== 'open' && tie.state !== '' })).map((tie, t) => [
        svg('path', { d: `M${end - 14} ${y}v${-30 - 12 * t}`, fill: 'none', stroke: tie.used ? colours.bad : colours.line, 'stroke-width': tie.state === 'closed' && 3, 'stroke-dasharray': tie.state !== 'closed' && '3 3' }),
        label(end - 18, y - 26 - 12 * t, `${tie.state} tie to ${shorten(tie.name, 12)}`, { class: 'halo', 'text-anchor': 'end' })]));
    if (children[i].length === 0) rows++;
    children[i].forEach(child => place(child, depth + 1, y));
  };
  roots.forEach(i => place(i, 0));
  const height = 44 + rows * row;
  return svg('svg', { width: widest + 12, height, viewBox: `0 0 ${widest + 12} ${height}`, role: 'img', 'aria-label': 'One-line diagram' },
    label(12, 14, busbar, { style: 'font-weight:700' }),
    svg('path', { d: `M24 22V${roots.length > 1 ? height - 20 : 84}`, stroke: '#1c2430', 'stroke-width': 5 }), drawn);
}

/**
 * Draws a line that is fed as a relay's section is, or else from the busbar.
 * @type {(d: string, relay: DrawnRelay | undefined) => Child}
 */
function conductor(d, relay) {
  const supply = relay?.supply;
  return svg('path', { d, fill: 'none', stroke: supply?.colour ?? colours.line, 'stroke-width': supply ? 3 : 1.5, 'stroke-dasharray': supply?.dashed && '6 4' },
    supply && svg('title', {}, `${relay.name}: ${supply.text}`));
}

/**
 * Breaks a line where it is open.
 * @type {(x: number, y: number) => Child}
 */
const gap = (x, y) => svg('g', { class: 'gap' }, svg('rect', { x: x - 7, y: y - 3, width: 14, height: 6, fill: '#fff' }),
  label(x, y + 5, '✕', { class: 'halo', 'text-anchor': 'middle', style: `fill:${colours.bad};font-size:15px` }));

/**
 * Draws one symbol for all the sites of a section.
 * @param {DrawnRelay} relay
 * @param {number} x
 * @param {number} y
 */
function sources({ sites, caption }, x, y) {
  if (sites.length === 0) return undefined;
  const mva = sites.reduce((sum, site) => sum + site.kva, 0) / 1000;
  return svg('g', {}, svg('title', {}, sites.map(site => `${site.name}: ${site.kind}, ${site.kva} kVA`).join('\n')),
    svg('path', { d: `M${x} ${y}v6`, stroke: colours.line }),
    svg('circle', { cx: x, cy: y + 13, r: 7, fill: '#fff3c4', stroke: colours.line }),
    label(x, y + 17, '∼', { 'text-anchor': 'middle' }),
    label(x + 11, y + 17, caption ?? `${mva.toFixed(2)} MVA${sites.length > 1 ? ` (${sites.length})` : ''}`));
}
