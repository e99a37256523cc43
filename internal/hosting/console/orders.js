// Giving orders: asking who and why.

const longestName = 60, longestReason = 200;

let asking = false;

/**
 * A dialog may have to wait for its preview, and a second click meanwhile must not open another.
 * @param {() => unknown} ask
 */
async function oneAtATime(ask) {
  if (asking) return;
  asking = true;
  try {
    await ask();
  } finally {
    asking = false;
  }
}

/**
 * Says what keeps a dialog's order from being given. It counts characters, where maxlength would cut a pasted text in silence.
 * @param {HTMLFormElement} filled
 */
function formProblem(filled) {
  const form = new FormData(filled), [by, reason] = Object.values(signed(form)).map(text => [...text].length);
  if (by === 0) return 'Give your name.';
  if (by > longestName) return `Your name has ${by} characters, and a feeder's log keeps at most ${longestName}.`;
  if (reason > longestReason) return `The reason has ${reason} characters, and a feeder's log keeps at most ${longestReason}.`;
  return filled.querySelector('[name=zone]') && !form.has('zone') && 'No feeder is ticked.';
}

/** @type {(thing: string, owner: string) => (by: string) => string | false} */
const anothers = (thing, owner) => by => (owner !== '' || Boolean(now.utility?.user)) && by !== owner &&
  `This is the ${thing} of ${owner || 'someone who gave no name'}, not yours. Tick to say that it may go all the same.`;

/**
 * Asks for a name and a reason in a dialog, with anything else that the order needs.
 * @param {string} what
 * @param {Child} details
 * @param {(by: string) => string | false} [warning] what a person of that name must acknowledge
 * @param {(form: FormData) => Promise<unknown>} [check] fails with what must be mended first
 * @returns {Promise<FormData | undefined>} nothing if it was cancelled
 */
const confirmOrder = (what, details, warning, verb = 'Give the order', check = undefined) => new Promise(resolve => {
  const dialog = /** @type {HTMLDialogElement} */(html('dialog', { 'aria-label': what }));
  const user = now.utility?.user;
  /** @param {SubmitEvent} event */
  const onsubmit = async event => {
    event.preventDefault();
    const filled = /** @type {HTMLFormElement} */(event.target), form = new FormData(filled);
    const problem = formProblem(filled) || check && await check(form).then(() => false, (/** @type {Error} */ failure) => failure.message);
    if (!dialog.open) return;
    show('problem', problem && html('p', { class: 'verdict' }, problem));
    if (problem) return;
    const { by } = signed(form), text = warning?.(by);
    if (text && !form.has('warned')) {
      const box = /** @type {HTMLElement} */(html('input', { type: 'checkbox', name: 'warned' }));
      dialog.querySelector('.warned')?.replaceChildren(html('label', { class: 'verdict' }, box, text));
      box.focus();
      return;
    }
    if (!user) sessionStorage.setItem('by', by);
    resolve(form);
    dialog.close();
  };
  const by = user?.by ?? sessionStorage.getItem('by') ?? '';
  dialog.append(html('form', { onsubmit }, html('h2', {}, `${what}?`), html('div', { class: 'details' }, details),
    html('label', {}, 'Your name', html('input', { name: 'by', value: by, readonly: user !== undefined && '', autofocus: by === '' && '' })),
    html('label', {}, 'Reason', html('input', { name: 'reason', autocomplete: 'off', autofocus: by !== '' && '' })),
    html('div', { id: 'problem', role: 'status' }), html('div', { class: 'warned', role: 'alert' }),
    html('p', { class: 'actions' }, html('button', { class: 'confirm' }, verb), html('button', { type: 'button', onclick: () => dialog.close() }, 'Go back'))));
  dialog.onclose = () => {
    dialog.remove();
    resolve(undefined);
  };
  document.body.appendChild(dialog).showModal();
});

/** @param {FormData} form */
const signed = form => ({ by: String(form.get('by')).trim(), reason: String(form.get('reason')) });

/** @param {string | undefined} feeder */
const isOwn = feeder => feeder === undefined || (now.utility?.user?.zones.includes(feeder) ?? true);

/**
 * A button that is only given to a token that operates, and on a feeder's page only if that is in its zones.
 * @type {(text: string, what: string, onclick: () => void) => Child}
 */
const orderButton = (text, what, onclick) => now.utility?.access === 'operate' && isOwn(now.watch?.zone.name) && html('button', { onclick: () => oneAtATime(onclick), 'aria-label': what }, text);

/** @param {Hold} hold */
const holder = hold => hold.by || 'someone who gave no name';
/**
 * An order counts from when it was certified, which can be long after it was given.
 * @param {Hold} hold
 */
const sinceText = hold => hold.certified_at ? clock(hold.certified_at).slice(0, -4) : hold.at ? `${clock(hold.at).slice(0, -4)} or later` : '';
/** @type {(answer: Holding) => [Outcome['state'], string]} */
const placed = answer => [answer.unconfirmed.length > 0 ? 'failed' : answer.closed ? 'partly' : 'done', answer.message];
/** @type {(answer: Holding) => [Outcome['state'], string]} */
const released = answer => [answer.put_back === 'refused' ? 'failed' : answer.put_back === 'waiting' || answer.held || answer.abnormal || answer.already && answer.hold ? 'partly' : 'done',
  answer.message + (answer.put_back === 'done' ? '. The relay is back on the group that its feeder gives it' : '')];

/** @type {(feeder: string, on: {relay?: string, site?: string}) => [string, string, 'hold']} */
const holdPath = (feeder, on) => [on.relay ? 'relays' : on.site ? 'sites' : 'zones', on.relay ?? on.site ?? feeder, 'hold'];

/** @type {(feeder: string, on?: {relay?: string, site?: string}) => Child} */
function holdButton(feeder, on = {}) {
  const path = holdPath(feeder, on), what = `Hold ${path[1]}`;
  return orderButton(path[0] === 'zones' ? 'Hold feeder' : 'Hold', what, async () => {
    const form = await confirmOrder(what, 'This is a hold of its own, beside any others. It stands until it is released. It is no hot-line tag, and epochrelay enforces none.');
    const id = [...crypto.getRandomValues(new Uint8Array(6))].map(byte => byte.toString(16).padStart(2, '0')).join('');
    if (form) order(what, placed, holdFacts(feeder, on, id), path, { ...signed(form), id }, 'PUT');
  });
}

/** @type {(feeder: string, relay: string) => Child} */
const putBackButton = (feeder, relay) => orderButton('Put back', `Put back ${relay}`, async () => {
  const form = await confirmOrder(`Put back ${relay}`, 'This undoes the group that a person chose at the relay. Your hold on it stays in place.');
  if (form) order(`Put back ${relay}`, released, holdFacts(feeder, { relay }), holdPath(feeder, { relay }), { ...signed(form), wait: '7s' }, 'DELETE');
});

/**
 * Only a supervisor may end what is another person's. A shared token may end anyone's.
 * @param {string} owner
 */
function mayEnd(owner) {
  const user = now.utility?.user;
  return !user || user.role === 'supervisor' || user.by === owner;
}

/** @type {(feeder: string, hold: Hold, what: string, before?: string) => Child} */
const releaseButton = (feeder, hold, what, before = '') => mayEnd(hold.by) && orderButton('Release', what, async () => {
  const form = await confirmOrder(what, [before, hold.reason && ` Its reason: ${hold.reason}`], anothers(before ? 'declaration' : 'hold', hold.by));
  if (form) order(what, released, holdFacts(feeder, hold), holdPath(feeder, hold), { ...signed(form), id: hold.id, anyones: String(form.has('warned')) }, 'DELETE');
});

/** @param {Zone} zone */
function holdPanel(zone) {
  return zone.hold_list.length > 0 && panel('Holds', html('div', { id: 'holds' }, table(['On', 'By', 'Reason', 'Since', ''], zone.hold_list.map(hold => {
    const [, thing] = holdPath(zone.name, hold), release = releaseButton(zone.name, hold, `Release the hold of ${holder(hold)} on ${thing}`);
    const date = zone.hold_dates?.find(d => d.id === hold.id && d.relay === hold.relay && d.site === hold.site);
    return html('tr', { 'data-key': `${thing} ${hold.id}` }, [thing, holder(hold), hold.reason, sinceText({ ...hold, ...date }), release].map(c => html('td', {}, c)));
  }))));
}

/** @param {Switch} site */
const switchPath = site => [site.island ? 'islands' : 'transfers', site.name];

/**
 * Warns that the feeder on show will decline a transfer, since it is abnormal or in a mode for fire.
 * @param {string} name
 */
function fireDayWarning(name) {
  const zone = now.watch?.zone, cause = zone?.transfers.find(s => s.name === name)?.declined_in_fire;
  if (zone?.abnormal) return html('p', { class: 'verdict' }, `${zone.name} is declared abnormal, and will decline it unless it has begun.`);
  return cause && isForFire(zone?.ordered_mode) && html('p', { class: 'verdict' }, `${zone?.name} will decline it while ${zone?.ordered_mode} is ordered: ${cause}.`);
}

/**
 * The two orders for a transfer or an island, each with what must be true before it is given.
 * @param {Switch} site
 */
function switchButtons(site) {
  if (now.utility?.drills.length) return html('span', { class: 'note' }, 'in training, it follows the scenario and takes no order');
  const { logged } = site, path = switchPath(site);
  /** @type {(text: string, method: string, words: (standing: Standing | undefined) => string[]) => Child} */
  const button = (text, method, words) => orderButton(text, `${text} ${site.name}`, async () => {
    // Only its own node says whether it works the switchgear, and whether an island needs an outage.
    const standing = logged ? await request(path, look).catch(() => undefined) : undefined;
    const driven = standing?.driven, asks = method === 'PUT';
    const sheds = standing?.sheds ? ` First lock out ${standing.sheds.join(', ')}.` : '';
    let before = words(standing)[0];
    if (logged && !standing) {
      before = `Its node does not answer, so it is not known whether it has switchgear. If it has, this order makes that move.${
        site.island && asks ? ' First lock out any machines that it sheds.' : ''} If not, it must be open${site.island ? ', unless it is a live island' : ''}.`;
    } else if (driven) {
      before = asks ? `Its node will make the moves itself, once its feeders permit them.${sheds}` : 'Its node will close it onto its own feeder, which must be fit for that.';
    }
    const moved = !asks ? 'its switchgear is back in its normal position' : site.island ? 'its switchgear has formed the island' : 'its switchgear has closed';
    const form = await confirmOrder(`${text} ${site.name}`, [html('p', {}, before), asks && fireDayWarning(site.name), logged && !driven && (asks || site.island) &&
      html('label', {}, html('input', { type: 'checkbox', name: 'already' }), 'It has happened already, without a permit, and the feeder must follow')]);
    if (!form) return;
    const already = form.has('already');
    order(`${text} ${site.name}`, answer => already ? ['partly', 'reported; an alarm stands until the relays have followed'] : ['done', answer.driven ? moved : words(answer)[1]],
      switchFacts(path), path, { ...signed(form), wait: orderWait, ...already && { already: 'true' } }, method);
  });
  if (site.island) {
    return [button('Ask for', 'PUT', s => [s?.live ? 'Part from the grid only once it is permitted.' : 'Its boundary must be open.',
      `permitted; ${s?.sheds ? `once ${s.sheds.join(', ')} are locked out, ` : ''}${s?.live ? 'it may part from the grid' : 'its battery may start'}`]),
    button('Return', 'DELETE', s => s?.live ? ['Its boundary must have closed.', 'it is back on the grid']
      : ['Its battery must be stopped, and its boundary still open.', 'its boundary may close'])];
  }
  return [!site.refused && button('Ask for', 'PUT', () => [logged ? 'Its section must be isolated, and its tie open.' : 'Switch only once it is permitted.', 'permitted; its tie may close']),
    button('Return', 'DELETE', () => logged ? ['Its tie must be open, and its section still isolated.', 'its section may close onto its own feeder']
      : ['Its switches must be back in their normal position.', 'withdrawn'])];
}

/** @type {(text: string, method: string, before: string, after: string) => (feeder: string, relay: string) => Child} */
const bypassOrder = (text, method, before, after) => (feeder, relay) => orderButton(text, `${text} ${relay}`, async () => {
  const form = await confirmOrder(`${text} ${relay}`, before);
  if (form) order(`${text} ${relay}`, () => ['done', after], bypassFacts(feeder, relay), ['relays', relay, 'bypass'], { ...signed(form), wait: orderWait }, method);
});
const declareOutButton = bypassOrder('Declare out', 'PUT',
  'It must be bypassed already, so that it trips nothing. Whatever the answer, keep it so until it is reinstated.', 'the feeder goes on without it');
const reinstateButton = bypassOrder('Reinstate', 'DELETE', 'Keep it bypassed until this has succeeded.', 'it is set, and its bypass may come off');
