// Giving orders: asking who and why, and showing what came of each.

/** @type {Outcome[]} */
let outcomes = [];

/**
 * Asks for a name and a reason in a dialog, with anything else that the order needs.
 * @param {string} what
 * @param {Child} details
 * @returns {Promise<FormData | undefined>} nothing if it was cancelled
 */
const confirmOrder = (what, details) => new Promise(resolve => {
  const dialog = /** @type {HTMLDialogElement} */(html('dialog', { 'aria-label': what }));
  /** @param {SubmitEvent} event */
  const onsubmit = event => {
    event.preventDefault();
    const form = new FormData(/** @type {HTMLFormElement} */(event.target));
    sessionStorage.setItem('by', String(form.get('by')).trim());
    resolve(form);
    dialog.close();
  };
  const by = sessionStorage.getItem('by') ?? '';
  dialog.append(html('form', { onsubmit }, html('h2', {}, `${what}?`), html('div', { class: 'details' }, details),
    html('label', {}, 'Your name', html('input', { name: 'by', value: by, required: '', pattern: '.*\\S.*', maxlength: 60, autofocus: by === '' && '' })),
    html('label', {}, 'Reason', html('input', { name: 'reason', maxlength: 200, autocomplete: 'off', autofocus: by !== '' && '' })),
    html('p', { class: 'actions' }, html('button', { class: 'confirm' }, 'Give the order'), html('button', { type: 'button', onclick: () => dialog.close() }, 'Cancel'))));
  dialog.onclose = () => {
    dialog.remove();
    resolve(undefined);
  };
  document.body.appendChild(dialog).showModal();
});

/** @param {FormData} form */
const signed = form => ({ by: String(form.get('by')).trim(), reason: String(form.get('reason')) });

/**
 * Gives an order. Its outcome stays until it is dismissed, unless it is a plain success and another order follows.
 * @param {string} what
 * @param {(answer: any) => [Outcome['state'], string]} describe
 * @param {Parameters<typeof request>} call
 */
async function order(what, describe, ...call) {
  /** @type {Outcome} */
  const outcome = { what, state: 'waiting', text: 'waiting', key: performance.now() };
  outcomes = [...outcomes.filter(o => o.state !== 'done'), outcome];
  const answer = request(...call);
  draw();
  poll();
  try {
    [outcome.state, outcome.text] = describe(await answer);
  } catch (failure) {
    outcome.state = 'failed';
    outcome.text = !(failure instanceof Refusal) ? 'NOT CONFIRMED: the API did not answer; it may yet take effect'
      : `${failure.status < 500 ? 'REFUSED' : 'NOT CONFIRMED'}: ${failure.message}`;
  }
  draw();
}

// One that is still waited for cannot be dismissed, or its failure would never be seen.
function outcomeList() {
  return outcomes.map(o => html('p', { class: `outcome ${o.state}`, 'data-key': o.key }, `${o.what}: ${o.text}`, o.state !== 'waiting' && html('button', {
    onclick: () => {
      outcomes = outcomes.filter(other => other !== o);
      draw();
    },
  }, 'Dismiss')));
}

/**
 * A button that only the operating token is given.
 * @type {(text: string, what: string, onclick: () => void) => Child}
 */
const orderButton = (text, what, onclick) => now.utility?.access === 'operate' && html('button', { onclick, 'aria-label': what }, text);

/** @param {Hold} hold */
const holder = hold => hold.by || 'someone who gave no name';
/** @param {{epochs: {epoch: number}[]}} answer */
const certified = answer => `certified in epoch ${answer.epochs.map(e => e.epoch).join(', ')}`;

/** @type {(kind: 'zones' | 'relays' | 'sites', name: string) => Child} */
const holdButton = (kind, name) => orderButton(kind === 'zones' ? 'Hold feeder' : 'Hold', `Hold ${name}`, async () => {
  const form = await confirmOrder(`Hold ${name}`, 'The hold is yours, and stands until it is released in your name.');
  if (!form) return;
  order(`Hold ${name}`, answer => answer.unconfirmed.length > 0
    ? ['failed', `${certified(answer)}. NOT confirmed on the default: ${answer.unconfirmed.join(', ')}`] : ['done', certified(answer)],
  [kind, name, 'hold'], signed(form), 'PUT');
});

/** @param {string} name */
const putBackButton = name => orderButton('Put back', `Put back ${name}`, async () => {
  const form = await confirmOrder(`Put back ${name}`, 'This undoes the group that a person chose at the relay, and releases any hold on it in your name.');
  if (!form) return;
  order(`Put back ${name}`, answer => answer.unconfirmed.length > 0 ? ['failed', 'NOT PUT BACK: see that control has been handed back at the relay'] : ['done', certified(answer)],
    ['relays', name, 'hold'], { ...signed(form), wait: '7s' }, 'DELETE');
});

/** @param {Zone} zone */
function holdPanel(zone) {
  return zone.hold_list.length > 0 && panel('Holds', html('div', { id: 'holds' }, table(['On', 'By', 'Reason', 'Since', ''], zone.hold_list.map(hold => {
    const name = hold.relay ?? hold.site ?? zone.name, what = `Release the hold of ${holder(hold)} on ${name}`;
    const release = async () => {
      const form = await confirmOrder(what, hold.reason && `Its reason: ${hold.reason}`);
      if (!form) return;
      const { by, reason } = signed(form);
      order(what, answer => answer.held ? ['partly', `${certified(answer)}. It is STILL HELD by ${answer.hold_list.map(holder).join(', ')}`] : ['done', certified(answer)],
        [hold.relay ? 'relays' : hold.site ? 'sites' : 'zones', name, 'hold'], { by: hold.by, reason: by === hold.by ? reason : `released by ${by}: ${reason}` }, 'DELETE');
    };
    return html('tr', { 'data-key': `${name} ${hold.by}` }, [name, holder(hold), hold.reason, hold.at ? clock(hold.at).slice(0, -4) : '', orderButton('Release', what, release)].map(c => html('td', {}, c)));
  }))));
}

/**
 * The two orders for a transfer or an island, each with what must be true before it is given.
 * @param {LiveSite} site
 * @param {boolean} logged whether its feeders have modes
 */
function switchButtons(site, logged) {
  const path = [site.island ? 'islands' : 'transfers', site.name];
  /** @type {(text: string, method: string, words: (standing: Standing | undefined) => string[]) => Child} */
  const button = (text, method, words) => orderButton(text, `${text} ${site.name}`, async () => {
    // Only its own node says whether it works the switchgear, and whether an island needs an outage.
    const standing = logged ? await request(path, look).catch(() => undefined) : undefined;
    const driven = standing?.driven && (method === 'PUT' ? [`Its node will make the moves itself, once its feeders permit them.${
      standing.sheds ? ` First lock out ${standing.sheds.join(', ')}.` : ''}`, 'its switchgear has closed']
      : ['Its node will close it onto its own feeder, which must be fit for that.', 'its switchgear is back in its normal position']);
    const [before] = driven || words(standing);
    const form = await confirmOrder(`${text} ${site.name}`, [html('p', {}, before), logged && !driven && (method === 'PUT' || site.island) &&
      html('label', {}, html('input', { type: 'checkbox', name: 'already' }), 'It has happened already, without a permit, and the feeder must follow')]);
    if (!form) return;
    const already = form.has('already');
    order(`${text} ${site.name}`, answer => already ? ['partly', 'reported; an alarm stands until the relays have followed'] : ['done', (driven || words(answer))[1]],
      path, { ...signed(form), wait: orderWait, ...already && { already: 'true' } }, method);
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

/** @type {(text: string, relay: string, method: string, before: string, after: string) => Child} */
const bypassOrder = (text, relay, method, before, after) => orderButton(text, `${text} ${relay}`, async () => {
  const form = await confirmOrder(`${text} ${relay}`, before);
  if (form) order(`${text} ${relay}`, () => ['done', after], ['relays', relay, 'bypass'], { ...signed(form), wait: orderWait }, method);
});
/** @param {string} relay */
const declareOutButton = relay => bypassOrder('Declare out', relay, 'PUT',
  'It must be bypassed already, so that it trips nothing. Whatever the answer, keep it so until it is reinstated.', 'the change goes on without it');
/** @param {string} relay */
const reinstateButton = relay => bypassOrder('Reinstate', relay, 'DELETE', 'Keep it bypassed until this has succeeded.', 'it is set, and its bypass may come off');
