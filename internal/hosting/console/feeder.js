// One feeder, live.

// A switch takes milliseconds, so it is played again with its moves replayStepMs apart.
const replayStepMs = 250, markedMs = 5000;

/**
 * Reads a zone, and whatever else has to change with it.
 * @param {string} name
 * @param {Watch | undefined} before
 * @returns {Promise<Watch>}
 */
async function watchZone(name, before) {
  /** @type {Zone} */
  const zone = await request(['zones', name]);
  if (before?.zone.name !== name || before.zone.certificate?.plan !== zone.certificate?.plan) before = undefined;
  const solvedFor = JSON.stringify([zone.relays.map(r => [r.group, r.stale && r.lease_s === 0]), zone.sites.map(s => s.cap)]);
  const [feeder, state] = await Promise.all([
    before?.feeder ?? request(['zones', name, 'study']), before?.solvedFor === solvedFor ? before.state : request(['zones', name, 'faults'])]);
  const moves = zone.relays.flatMap((r, relay) => {
    const from = before?.zone.relays[relay]?.group ?? r.group;
    return from === r.group ? [] : [{ relay, from, to: r.group, afterMs: Date.parse(r.since ?? '') || 0 }];
  }).sort((a, b) => a.afterMs - b.afterMs).map((move, _, all) => ({ ...move, afterMs: move.afterMs - all[0].afterMs }));
  const last = moves.length > 0 || !before ? { moves, movedAt: performance.now() } : before;
  return { zone, feeder, state, solvedFor, moves: last.moves, movedAt: last.movedAt };
}

/** @type {(relay: LiveRelay, planned: PlannedRelay) => number} */
const leaseShare = (relay, planned) => Math.min(1, relay.lease_s * 1e9 / planned.hold_ns) || 0;
/** @param {LiveRelay} relay */
const leased = relay => relay.group > 0 && relay.group < relay.default;

/**
 * Draws what is live about a relay whose square is centred at x, y.
 * @param {Watch} watch
 * @param {number} index its place in the zone
 * @param {PlannedRelay} planned
 * @returns {(x: number, y: number) => Child}
 */
const relayMarks = (watch, index, planned) => (x, y) => {
  const relay = watch.zone.relays[index], turn = performance.now() - watch.movedAt < markedMs ? watch.moves.findIndex(m => m.relay === index) : -1;
  const trouble = relay.silent ? 'silent' : relay.group === 0 ? 'inactive' : relay.busy && 'busy';
  const word = trouble || (relay.held || watch.zone.held) && 'held' || relay.assigned !== relay.group && `→ ${relay.assigned}`;
  return svg('g', { class: 'marks' },
    svg('rect', { x: x - 9, y: y + 12, height: 3, width: leased(relay) ? 18 * leaseShare(relay, planned) : 0, fill: colours.good }),
    label(x + 16, y - 3, word || (relay.fuse ? 'fuse' : `e${relay.epoch}`), { class: trouble ? 'trouble' : word ? 'word' : 'note' }),
    turn >= 0 && svg('g', { class: 'moved', 'data-key': watch.movedAt, style: `animation-delay:${Math.min(turn, 10) * replayStepMs}ms` },
      svg('rect', { x: x - 12.5, y: y - 12.5, width: 25, height: 29, rx: 5 }), label(x + 16, y + 15, `+${watch.moves[turn].afterMs} ms`, { class: 'halo' })));
};

/**
 * @param {Watch} watch
 * @param {Pair | undefined} pair
 * @param {(relay: number) => void} choose
 */
function liveDiagram(watch, pair, choose) {
  const { zone, feeder } = watch, sources = new Map(zone.sites.filter(s => !s.transfer).map(s => [s.name, s]));
  return oneLine(feeder.busbar, feeder.relays.slice(0, feeder.own).map((r, i) => {
    const index = zone.relays.findIndex(live => live.name === r.name), live = zone.relays[index];
    /** @param {(site: LiveSite | undefined) => number} share */
    const mva = share => (r.sites.reduce((sum, site) => sum + site.kva * share(sources.get(site.name)), 0) / 1000).toFixed(1);
    const unknown = r.sites.some(site => sources.get(site.name)?.unbound ?? true);
    return {
      ...r, group: live.group, groups: live.default, unsure: live.stale, colour: pairColour(pair, i), marks: relayMarks(watch, index, r),
      caption: `${unknown ? '?' : mva(s => Math.min(Math.abs(s?.output ?? 0), s?.cap ?? 0))} ≤ ${mva(s => s?.cap ?? 1)} MVA`,
      ties: r.ties.map(tie => ({ ...tie, state: zone.sites.some(s => s.transfer && s.connected && tie.transfers.includes(s.name)) ? 'asked-for' : '' })),
    };
  }), choose);
}

/** @param {Watch} watch */
function lastSwitch({ zone, moves, movedAt }) {
  if (moves.length === 0) return html('p', { class: 'switch note' }, 'The next switch will be played here, in the order in which the relays moved.');
  return html('p', { class: 'switch' }, html('b', {}, `Last switch, ${age((performance.now() - movedAt) / 1000)} ago: `),
    moves.map(m => html('span', { class: 'chip' }, `${zone.relays[m.relay].name} ${m.from}→${m.to}`, html('span', { class: 'note' }, ` +${m.afterMs} ms`))));
}

/**
 * @param {Watch} watch
 * @param {PairCase | undefined} shown
 */
function livePair({ zone, feeder, state }, shown) {
  if (!shown) return panel('Time-current curves', html('p', { class: 'note' }, 'This feeder has no pair of relays.'));
  const pair = feeder.pairs[shown.pair], margin = Math.min(...shown.faults.map(marginOf));
  return panel(['Time-current curves', html('span', { class: 'note' }, zone.relays.some(r => r.stale)
    ? 'a relay that is not heard is taken to be on its default once its lease has ended' : 'with sites at their caps and ties open; click a relay to choose'),
    Number.isFinite(margin) && chip(margin < 0.2999 ? 'alarm' : 'good', `least margin ${margin.toFixed(3)} s`)],
  pairLegend(feeder, state, shown), html('div', { class: 'plots' }, plots(feeder, pair, state, shown)));
}

/** @type {(share: number, text: string, limit?: number) => Element} */
const meter = (share, text, limit) => html('td', {},
  html('span', { class: 'meter', style: `--share:${percent(share)};--limit:${percent(limit ?? 1)}` }), text);

/**
 * @param {Watch} watch
 * @param {HoldButton} holdButton
 */
function relayTable({ zone, feeder }, holdButton) {
  return table(['Relay', 'Group', 'Epoch', 'Lease', 'Round trip', '', ''], zone.relays.map(r => {
    const planned = feeder.relays.find(other => other.name === r.name);
    return [html('td', { title: r.node }, r.name), `${r.group || 'none'}${r.group === r.default ? ' (default)' : ` of ${r.default}`}`, r.epoch || '',
      planned && leased(r) ? meter(leaseShare(r, planned), `${r.lease_s.toFixed(1)} s`) : '', r.fuse ? '' : `${(1000 * r.round_trip_s).toFixed(1)} ms`,
      [r.silent ? chip('warning', 'silent') : r.group === 0 && chip('alarm', 'inactive'), r.held && chip('note', 'held'),
        r.pinned && !r.silent && !r.held && !zone.held && chip('warning', 'slow or resting')],
      !r.fuse && holdButton('relays', r.name, r.held)];
  }));
}

/**
 * The feeder's own come first.
 * @param {Watch} watch
 * @param {HoldButton} holdButton
 */
function siteTable({ zone, feeder }, holdButton) {
  const own = new Set(feeder.relays.flatMap(r => [...r.sites.map(s => s.name), ...r.ties.flatMap(t => t.transfers)]));
  const sites = zone.sites.toSorted((a, b) => Number(own.has(b.name)) - Number(own.has(a.name)));
  /** @param {LiveSite} s */
  const position = s => s.refused ? html('span', { title: s.refused }, 'refused by the plan') : !s.connected ? 'normal' : s.cap > 0 ? 'asked for, and covered' : 'asked for';
  return table(['Site or transfer', 'Offers', 'Cap', 'Promise', '', ''], sites.map(s => [s.name,
    s.unbound ? '?' : s.transfer ? position(s) : meter(Math.abs(s.output), s.connected ? percent(s.output) : 'off', s.cap),
    s.transfer ? '' : percent(s.cap), s.promise_s > 0 ? `${Math.floor(s.promise_s)} s` : '',
    [s.unbound && !s.refused && chip('warning', 'no status'), s.held && chip('note', 'held'), s.wish > s.cap && chip('note', 'waiting')],
    !s.transfer && holdButton('sites', s.name, s.held)]));
}

/**
 * @param {Watch} watch
 * @param {{holdButton: HoldButton, drills: Child, lastDrill?: string, events: Child, redraw: () => void}} parts
 */
function feederView(watch, { holdButton, drills, lastDrill, events, redraw }) {
  const { zone, feeder, state } = watch, live = zone.state === 'live';
  const shown = caseOf(feeder, state, feeder.relays.findIndex(r => r.name === choices.get('relay')));
  /** @param {number} relay */
  const choose = relay => {
    choices.set({ feeder: zone.name, relay: feeder.relays[relay].name });
    redraw();
  };
  const heading = html('div', { class: 'heading' }, html('h1', {}, zone.name), html('span', { id: 'epoch' }, `epoch ${zone.epoch} · term ${zone.term}`),
    zone.agents.map(a => chip(a.leads ? 'good' : a.health === 'ready' ? '' : 'warning', `${a.node} ${a.leads ? 'leads' : a.health.replace('_', ' ')}`)),
    html('span', { class: 'actions' }, drills, holdButton('zones', zone.name, zone.held)));
  const troubled = zone.relays.filter(r => r.silent || r.group === 0).map(r => r.name);
  const notices = html('div', { class: 'notices' }, zone.attention.map(n => chip(n.severity, n.text)),
    live && troubled.length > 0 && chip('warning', shorten(troubled.join(', '), 80)),
    zone.held && chip('note', 'the whole feeder is held on its defaults'), zone.attention.length === 0 && chip('good', 'nothing needs attention'),
    !live && zone.epoch > 0 && chip('alarm', `what follows is ${age(zone.age_s)} old`), lastDrill && chip('drill', lastDrill));
  if (zone.relays.length === 0) return [heading, notices, events];
  /** @param {Child[]} children */
  const heard = (...children) => html('div', { class: !live && 'stale' }, children);
  return [heading, notices,
    heard(panel(['One-line diagram', html('span', { class: 'note' }, 'each square has its group, in grey if that is the default; e is its epoch, and green its lease; sites show output ≤ cap')],
      html('div', { class: 'scroll', id: 'diagram' }, liveDiagram(watch, shown && feeder.pairs[shown.pair], choose)), lastSwitch(watch))),
    html('div', { class: 'columns' },
      heard(livePair(watch, shown), panel('Relays', html('div', { class: 'scroll', id: 'relays' }, relayTable(watch, holdButton)))),
      html('div', {}, events, heard(panel('Sites and transfers', html('div', { class: 'scroll' }, siteTable(watch, holdButton))))))];
}
