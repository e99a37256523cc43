// Declaring feeders abnormal.

/** @type {(feeder: string, id: string) => Facts} */
const abnormalFacts = (feeder, id) => async answer => {
  const met = (await currentZone(feeder)).abnormal?.some(d => d.id === id) ?? false;
  return { contradict: met !== Boolean(answer), detail: met, present: { met, text: `${feeder} is ${met ? '' : 'NOT '}declared abnormal under ${id}` } };
};

/**
 * Reads the other feeders of a declaration, and fails if the utility lacks any.
 * @param {FormData} form
 */
async function otherFeeders(form) {
  const typed = String(form.get('others')).trim(), names = typed ? await pastedNames(typed) : [];
  const strangers = names.filter(name => !now.utility?.zones.some(z => z.name === name));
  if (strangers.length > 0) throw new Error(`No feeder is named ${strangers.join(', or ')}. Put commas between the names.`);
  return names;
}

/** @param {Zone} zone */
const abnormalButton = zone => orderButton('Declare abnormal…', `Declare ${zone.name} abnormal`, async () => {
  const form = await confirmOrder(`Declare ${zone.name} abnormal`, [
    html('p', {}, 'Say this after switching that the plan does not have. The feeder then leases nothing, declines new transfers, and is shown as partial. It is no hold: a fast trip starts and ends as ordered.'),
    isForFire(zone.ordered_mode) && html('p', { class: 'verdict' }, `It keeps ${zone.ordered_mode}, and added load may trip it.`),
    html('label', { class: 'field' }, 'Id', html('input', { name: 'id', required: '', pattern: '[A-Za-z0-9][A-Za-z0-9._\\-]{0,39}', title: 'Up to 40 letters, digits, dots, dashes or underscores', placeholder: 'the number of the switching order' })),
    html('label', { class: 'field' }, 'Other feeders', html('input', { name: 'others', placeholder: 'F2, F3' }))], undefined, undefined, otherFeeders);
  if (!form) return;
  const id = String(form.get('id')), zones = [zone.name, ...await otherFeeders(form).catch(() => [String(form.get('others'))])];
  order(`Declare ${zones.join(', ')} abnormal`, placed, abnormalFacts(zone.name, id), ['abnormal'], { ...signed(form), id }, 'PUT', { zones });
});

/** @param {Zone} zone */
const abnormalPanel = ({ name, abnormal }) => abnormal && panel('Declared abnormal', html('div', { id: 'abnormal' },
  table(['Id', 'By', 'Reason', 'Since', ''], abnormal.map(declared => [declared.id, holder(declared), declared.reason, sinceText(declared),
    releaseButton(name, declared, `Release the declaration ${declared.id} on ${name}`, 'Its switches must be back as the plan has them.')]))));
