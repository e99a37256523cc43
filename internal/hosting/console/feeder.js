// One feeder, live.

// A switch takes milliseconds, so it is played again with its moves replayStepMs apart.
const replayStepMs = 250, markedMs = 5000;

/**
 * Outside normal the API solves no faults, and none are drawn.
 * @param {unknown} failure
 * @returns {State}
 */
function unsolved(failure) {
  if (failure instanceof Refusal && failure.code === 'mode_refused') return { name: '', groups: [], closed: -1, opened: -1, cases: [] };
  throw failure;
}

/**
 * Reads a zone, and whatever else has to change with it.
 * @param {string} name
 * @param {Watch | undefined} before
 * @returns {Promise<Watch>}
 */
async function watchZone(name, before) {
  /** @type {Zone} */
  const zone = await request(['zones', name], glance);
  if (before?.zone.name !== name || before.zone.certificate?.plan !== zone.certificate?.plan) before = undefined;
  const solvedFor = JSON.stringify([zone.mode, zone.relays.map(r => [r.group, r.stale && r.lease_s === 0]), zone.sites.map(s => s.cap)]);
  // A permit needs every zone of the transfer, so only its own node knows of one. Only a live zone can say that none is asked for.
  const idle = new Set(zone.sites.filter(s => zone.state === 'live' && !s.connected && (s.position ?? 'home') === 'home').map(s => s.name));
  const asked = zone.transfers.filter(tie => !idle.has(tie.name) && (!tie.refused || zone.sites.some(s => s.name === tie.name && s.connected)));
  const [feeder, state, ...standings] = await Promise.all([
    before?.feeder ?? request(['zones', name, 'study']), before?.solvedFor === solvedFor ? before.state : request(['zones', name, 'faults'], look).catch(unsolved),
    ...asked.map(tie => request(switchPath(tie), { wait: `${lookMs / 2}ms` }).catch(() => undefined))]);
  const ties = new Map(asked.map((tie, i) => [tie.name, standings[i]]));
  const moves = zone.relays.flatMap((r, relay) => {
    const from = before?.zone.relays[relay]?.group ?? r.group;
    return from === null || r.group === null || from === r.group ? [] : [{ relay, from, to: r.group, afterMs: Date.parse(r.since ?? '') || 0, at: r.since, doubt: r.since_doubt }];
  }).sort((a, b) => a.afterMs - b.afterMs).map((move, _, all) => ({ ...move, afterMs: move.afterMs - all[0].afterMs }));
  const last = moves.length > 0 || !before ? { moves, movedAt: performance.now() } : before;
  return { zone, feeder, ties, state, solvedFor, moves: last.moves, movedAt: last.movedAt };
}

/** @type {(relay: LiveRelay, planned: PlannedRelay) => number} */
const leaseShare = (relay, planned) => Math.min(1, relay.lease_s * 1e9 / planned.hold_ns) || 0;
/** @param {LiveRelay} relay */
const leased = relay => relay.lease_s > 0;
/**
 * The group that a relay can still be said to be on. One that is not heard may have left a leased group once its lease is out.
 * @param {LiveRelay} relay
 */
const standing = relay => relay.group !== null && relay.stale && relay.group < relay.default && !leased(relay) ? null : relay.group;

/**
 * Draws what is live about a relay whose square is centred at x, y.
 * @param {Watch} watch
 * @param {number} index its place in the zone
 * @param {PlannedRelay} planned
 * @returns {(x: number, y: number) => Child}
 */
const relayMarks = (watch, index, planned) => (x, y) => {
  const relay = watch.zone.relays[index], turn = performance.now() - watch.movedAt < markedMs ? watch.moves.findIndex(m => m.relay === index) : -1;
  const trouble = relay.name === watch.zone.bypassed ? 'bypassed' : relay.silent ? 'silent' : relay.astray ? 'astray' : relay.local ? 'local' : relay.unwritable ? 'unwritable' : relay.group === 0 ? 'inactive' : relay.busy && 'busy';
  const awaited = watch.zone.change?.stalled && watch.zone.change.waits_for.some(w => w.name === relay.name && w.why);
  const word = awaited && `${trouble ? `${trouble}: ` : ''}waited for` || trouble || relay.tagged && 'tagged' || (relay.held || watch.zone.held) && 'held' || relay.assigned !== relay.group && `→ ${relay.assigned}`;
  return svg('g', { class: 'marks' },
    svg('rect', { x: x - 9, y: y + 12, height: 3, width: leased(relay) ? 18 * leaseShare(relay, planned) : 0, fill: colours.good }),
    (relay.group ?? 0) > relay.default && svg('rect', { x: x - 9, y: y + 12, height: 3, width: 18, fill: '#7b3fb0' }),
    label(x + 16, y - 3, word || (relay.fuse ? 'fuse' : relay.epoch === null ? '' : `e${brief(relay.epoch)}`), { class: trouble || awaited ? 'trouble' : word ? 'word' : 'note' }),
    turn >= 0 && svg('g', { class: 'moved', 'data-key': watch.movedAt, style: `animation-delay:${Math.min(turn, 10) * replayStepMs}ms` },
      svg('rect', { x: x - 12.5, y: y - 12.5, width: 25, height: 29, rx: 5 }), label(x + 16, y + 15, `+${watch.moves[turn].afterMs} ms`, { class: 'halo' })));
};

/**
 * @param {Watch} watch
 * @param {Pair | undefined} pair
 * @param {(relay: number) => void} choose
 */
function liveDiagram(watch, pair, choose) {
  const { zone, feeder } = watch, sources = new Map(zone.sites.filter(s => !s.transfer).map(s => [s.name, s])), routes = routesOf(watch);
  return oneLine(feeder.busbar, feeder.relays.slice(0, feeder.own).map((r, i) => {
    const index = zone.relays.findIndex(live => live.name === r.name), live = zone.relays[index];
    /** @param {(site: LiveSite | undefined) => number} share */
    const mva = share => (r.sites.reduce((sum, site) => sum + site.kva * share(sources.get(site.name)), 0) / 1000).toFixed(1);
    const route = supplyOf(routes, i), lack = lackAt(zone, r.name, route.supply !== undefined);
    const unknown = r.sites.some(site => sources.get(site.name)?.unbound ?? true);
    return {
      ...r, group: standing(live), groups: (live.group ?? 0) > live.default ? live.groups : live.default, normal: live.default, unsure: live.stale || live.group === null, colour: pairColour(pair, i), marks: relayMarks(watch, index, r),
      caption: `${unknown ? '?' : mva(s => Math.min(Math.abs(s?.output ?? 0), s?.cap ?? 0))} ≤ ${mva(s => s?.cap ?? 1)} MVA`,
      ...route, supply: lack ? { ...route.supply, colour: colours.bad, text: [route.supply?.text, lack].filter(part => part).join(', ') } : route.supply, ties: r.ties.map(tie => ({ ...tie, state: tieState(routes, tie.transfers) })),
    };
  }), choose);
}

/** @param {Watch} watch */
function lastSwitch({ zone, moves }) {
  if (moves.length === 0) return html('p', { class: 'switch note' }, 'The next switch will be played here, in the order in which the relays moved.');
  return html('p', { class: 'switch' }, html('b', {}, `Last switch${moves[0].at ? `, at ${clock(moves[0].at)}` : ''}: `),
    moves.map(m => html('span', { class: 'chip' }, `${zone.relays[m.relay].name} ${m.from}→${m.to}`, html('span', { class: 'note' }, ` +${m.afterMs} ms`, m.doubt && ` (${m.doubt})`))));
}

/**
 * @param {Watch} watch
 * @param {PairCase | undefined} shown
 */
function livePair({ zone, feeder, state }, shown) {
  if (zone.mode !== 'normal' || zone.relays.some(r => (r.group ?? 0) > r.default)) {
    return panel('Time-current curves', html('p', { class: 'note' }, 'These are drawn only while every relay is on a group for normal. The study has the other modes.'));
  }
  if (!shown) return panel('Time-current curves', html('p', { class: 'note' }, 'This feeder has no pair of relays.'));
  const margin = Math.min(...shown.faults.map(marginOf));
  return panel(['Time-current curves', html('span', { class: 'note' }, zone.relays.some(r => r.stale)
    ? 'a relay that is not heard is taken to be on its default once its lease has ended' : 'with sites at their caps and ties open; click a relay to choose'),
    Number.isFinite(margin) && chip(shown.faults.some(f => marginOf(f) < f.needed_s - 2e-4) ? 'alarm' : 'good', `least margin ${margin.toFixed(3)} s`)],
  pairLegend(feeder, state, shown), html('div', { class: 'plots' }, plots(feeder, state, shown)));
}

/** @type {(cells: Child[], chosen: boolean) => Element} */
const row = (cells, chosen) => html('tr', { class: chosen && 'chosen' }, cells.map(c => c instanceof HTMLTableCellElement ? c : html('td', {}, c)));

/** @type {(share: number, text: string, limit?: number) => Element} */
const meter = (share, text, limit) => html('td', {},
  html('span', { class: 'meter', style: `--share:${percent(share)};--limit:${percent(limit ?? 1)}` }), text);

/** @param {Watch} watch */
function relayTable({ zone, feeder }) {
  return table(['Relay', 'Group', 'Epoch', 'Lease', 'Round trip', '', ''], zone.relays.map(r => {
    const planned = feeder.relays.find(other => other.name === r.name);
    const group = standing(r), why = r.why;
    return [html('td', { title: r.node }, html('a', { href: linkTo(zone.name, { relay: r.name }) }, r.name)),
      group === null ? ['not known', r.group !== null && html('span', { class: 'note' }, ` (was ${r.group}; its lease is out)`)]
        : `${group || 'none'}${r.stale && !r.fuse ? '?' : ''}${group === r.default ? ' (default)' : group > r.default ? ' (not for normal)' : ` of ${r.default}`}`,
      html('td', { title: r.epoch ?? false }, r.fuse ? '' : brief(r.epoch)),
      planned && leased(r) ? meter(leaseShare(r, planned), `${r.lease_s.toFixed(1)} s`) : '', r.round_trip_s === null ? '' : `${(1000 * r.round_trip_s).toFixed(1)} ms`,
      [r.silent ? chip('warning', `silent${onMachine(r)}`) : r.group === 0 && chip('alarm', 'inactive'), r.held && chip('note', 'held'), r.tagged && chip('warning', 'hot-line tag'), r.name === zone.bypassed && chip('alarm', 'declared out'),
        r.astray ? chip('alarm', 'on an unexpected group') : r.local && chip('alarm', r.in_control ? 'local control' : 'left on a person\'s group: it can be put back'), r.unwritable && chip('alarm', 'cannot be written'),
        r.settings === 'wrong' ? chip('alarm', 'wrong settings') : r.settings === 'unchecked' && chip('warning', 'settings unchecked'),
        r.commissioning === 'revoked' ? chip('alarm', 'lost its pass') : r.commissioning && r.commissioning !== 'passed' && chip('warning', 'not commissioned'),
        r.age_s !== undefined && chip('note', `${r.metered ? 'metered: ' : ''}read ${age(r.age_s)} ago`),
        why && html('div', { class: 'note why' }, `Because ${why.text}`)],
      [!r.fuse && holdButton(zone.name, { relay: r.name }), (r.local || r.astray) && putBackButton(zone.name, r.name), r.name === zone.bypassed && reinstateButton(zone.name, r.name),
        r.may_bypass && declareOutButton(zone.name, r.name)]];
  }).map((cells, i) => row(cells, zone.relays[i].name === choices.get('relay'))));
}

/**
 * @param {Watch} watch
 * @param {Switch} s
 */
function switchText({ zone, ties }, s) {
  if (s.refused) return html('span', { title: s.refused }, 'refused by the plan');
  // The API makes its own checks before the node hears of a request.
  const idle = outcomes.some(o => o.state === 'waiting' && o.what === `Ask for ${s.name}`) ? 'being asked for, NOT permitted' : 'not asked for';
  if (!ties.has(s.name)) return zone.sites.some(site => site.name === s.name && (site.unbound || site.connected === null)) ? '?' : idle;
  const tie = ties.get(s.name);
  if (!tie?.known) return tie?.driven ? 'its switchgear is moving, or cannot be read' : 'its node does not say if it is permitted';
  if (tie.position === 'away' && zone.change?.to === s.name) return chip('alarm', 'in force without its settings');
  const wanted = tie.connected ? 'away' : 'home';
  if (tie.driven && !tie.declined) return `its switchgear is ${tie.position}, ${tie.position === wanted ? 'as asked' : `and is asked to be ${wanted}`}`;
  if (tie.doubt && !tie.declined) return tie.doubt;
  if (tie.connected) return tie.permitted ? 'permitted' : tie.declined ? `declined by ${tie.declined}` : 'asked for, NOT permitted';
  return tie.position === 'open' ? 'no request stands; it counts as open, and must stay so' : idle;
}

/**
 * Which transfers this feeder would serve on a fire day. The other feeder's page speaks for that one.
 * @param {Zone} zone
 */
const fireDayNotes = zone => html('div', { id: 'fire-day' }, zone.transfers.filter(s => s.fire_day || s.declined_in_fire).map(s =>
  html('p', { class: 'note' }, `On a fire day this feeder ${s.fire_day ? `can serve ${s.name}, with no reclosing` : `declines ${s.name}: ${s.declined_in_fire}`}.`)));

/**
 * The feeder's own come first.
 * @param {Watch} watch
 */
function siteTable(watch) {
  const { zone, feeder } = watch, own = new Set(feeder.relays.flatMap(r => [...r.sites.map(s => s.name), ...r.ties.flatMap(t => t.transfers)]));
  const sites = zone.sites.toSorted((a, b) => Number(own.has(b.name)) - Number(own.has(a.name)));
  return table(['Site or transfer', 'Offers', 'Cap', 'Promise', '', ''], sites.map(s => [s.name,
    s.transfer ? switchText(watch, s) : s.unbound || s.output === null ? '?' : meter(Math.abs(s.output), s.connected ? percent(s.output) : 'off', s.cap),
    s.transfer ? '' : percent(s.cap), s.promise_s > 0 ? `${Math.floor(s.promise_s)} s` : '',
    [s.unbound && !s.refused && chip('warning', `no status${onMachine(s)}`), s.held && chip('note', 'held'), (s.wish ?? 0) > s.cap && chip('note', 'waiting')],
    s.transfer ? switchButtons(s) : holdButton(zone.name, { site: s.name })]).map((cells, i) => row(cells, sites[i].name === choices.get('site'))));
}

/**
 * What needs no leader, for a zone of which none has answered: its transfers' own nodes, and its agents' records.
 * @param {Watch} watch
 */
const leaderlessPanels = watch => [
  pastPanel({ ...watch.zone, relays: watch.feeder.relays.slice(0, watch.feeder.own).map(r => ({ name: r.name, fuse: r.ladder[0].fuse ?? false })) }),
  historyPanel(watch.zone.name),
  watch.zone.transfers.length > 0 && panel('Transfers', html('div', { class: 'scroll', id: 'sites' },
    table(['Transfer', 'Its own node says', ''], watch.zone.transfers.map(s => [s.name, switchText(watch, s), switchButtons(s)]))))];

/**
 * @param {Watch} watch
 * @param {{drills: Child, lastDrill?: string, events: Child, redraw: () => void}} parts
 */
function feederView(watch, { drills, lastDrill, events, redraw }) {
  const { zone, feeder, state } = watch, live = zone.state === 'live';
  const shown = caseOf(feeder, state, feeder.relays.findIndex(r => r.name === choices.get('relay')));
  /** @param {number} relay */
  const choose = relay => {
    choices.set({ feeder: zone.name, relay: feeder.relays[relay].name });
    redraw();
  };
  const heading = html('div', { class: 'heading' }, html('h1', {}, zone.name), html('span', { id: 'epoch' }, zone.epoch === null ? 'epoch not known' : `epoch ${zone.epoch}`),
    zone.agents.map(a => chip(a.leads ? 'good' : a.health === 'ready' ? '' : 'warning', `${a.node} ${a.leads ? 'leads' : a.health.replace('_', ' ')}${a.out ? ', out' : ''}${a.health === 'ready' ? '' : onMachine(a)}`)),
    html('span', { class: 'actions' }, drills, abnormalButton(zone), holdButton(zone.name)));
  const troubled = zone.relays.filter(r => r.silent || r.group === 0).map(r => r.name);
  const notices = html('div', { class: 'notices' }, zone.attention.map(n => chip(n.severity, inLocalTime(n.text))),
    live && troubled.length > 0 && chip('warning', shorten(troubled.join(', '), 80)),
    zone.held && chip('note', 'the whole feeder is held'), zone.attention.length === 0 && chip('good', 'nothing needs attention'),
    zone.metered_age_s !== undefined && chip('note', `relays on metered links were read up to ${age(zone.metered_age_s)} ago`),
    !live && zone.epoch !== null && chip('alarm', `what follows is ${age(zone.age_s)} old`), lastDrill && chip('drill', lastDrill));
  if (zone.relays.length === 0) return [heading, notices, standingPanel([zone], false), leaderlessPanels(watch), events];
  /** @param {Child[]} children */
  const heard = (...children) => html('div', { class: !live && 'stale' }, children);
  return [heading, notices, heard(modePanel(zone), abnormalPanel(zone)), html('div', {}, standingPanel([zone], false)),
    heard(panel(['One-line diagram', html('span', { class: 'note' }, 'each square has its group, in grey if that is the default; e is its epoch, green its lease, and purple a group of another mode; sites show offer ≤ cap; a red line lacks its fast trip, and an orange one is fed from another feeder')],
      html('div', { class: 'scroll', id: 'diagram' }, liveDiagram(watch, shown && feeder.pairs[shown.pair], choose)), routeNotes(watch), lastSwitch(watch))),
    html('div', { class: 'columns' },
      html('div', {}, heard(unprotectedPanel(zone)), heard(livePair(watch, shown), panel('Relays', html('div', { class: 'scroll', id: 'relays' }, relayTable(watch)))), historyPanel(zone.name)),
      html('div', {}, heard(holdPanel(zone)), events, pastPanel(zone), heard(panel('Sites and transfers', fireDayNotes(zone), html('div', { class: 'scroll', id: 'sites' }, siteTable(watch))))))];
}
