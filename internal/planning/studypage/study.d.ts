// A feeder's data, as feeder.go and state.go write it.

type Conditions = { b: number; max: number }[] | null;

type Bounds = Record<number, { name: string; transfer?: string }> | null;

type ElementName = 'phase' | 'ground' | 'reverse_phase' | 'reverse_ground';

type SettingGroup = Partial<Record<ElementName, Overcurrent>> & {
  fuse?: boolean; reclosing?: { open_s: number[] | null; fast?: Partial<Record<'phase' | 'ground', Overcurrent>>[] };
};

interface PlannedRelay {
  name: string; parent: number; ct_ratio: number; hold_ns: number; type: string; stamp?: number; timeout_ns?: number; stagger_ns: number;
  ladder: SettingGroup[]; others?: SettingGroup[]; uses: string[]; link?: string;
  valid: Conditions[]; bounds?: Bounds; is_fuse?: boolean; band?: { wait_s: number; below_a: number };
  sites: DrawnSite[];
  ties: { name: string; line: number; transfers: string[] }[];
}

interface Pair { primary: number; backup: number; ordered: boolean; compatible: Conditions[][] }

interface Passed { relay: number; reversed?: boolean; amps: number; slowest: (number | null)[]; fastest: (number | null)[]; needed_s: number[] | null }

interface SolvedFault extends MarkedFault { where: string; ground: boolean; path: Passed[] }

/** The script sets ends, resting and given_up, since the relays that trip need not be the pair's. */
interface PairCase { relay: number; pair: number; reversed: boolean[]; faults: SolvedFault[]; ends?: number[]; resting?: number[]; given_up?: boolean }

interface State { name: string; mode?: string; groups: number[]; closed: number; opened: number; cases: PairCase[] }

interface Mode { name: string; switched: boolean; beats_fuses: boolean; paths: number[][] }

interface Feeder {
  proven: boolean; busbar: string; relays: PlannedRelay[]; own: number; on_ties: number[]; pairs: Pair[];
  achieved: string[][]; no_fast_trip?: { cause: string; remedy: string };
  bounds: Bounds; states: State[]; modes: Mode[]; shapes: Shapes;
}

/** What the reader has chosen. With no mode it is normal. Wanted has other groups for the pair that is shown. */
interface Choice { mode?: Mode; state: State; relay?: number; wanted?: number[] }
