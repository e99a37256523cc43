// A feeder's data, as feeder.go and state.go write it.

type Conditions = { b: number; max: number }[] | null;

type ElementName = 'phase' | 'ground' | 'reverse_phase' | 'reverse_ground';

interface PlannedRelay {
  name: string; parent: number; ct_ratio: number; hold_ns: number; type: string; timeout_ns?: number; stagger_ns: number;
  ladder: (Partial<Record<ElementName, Overcurrent>> & {
    fuse?: boolean; reclosing?: { open_s: number[]; fast?: Partial<Record<'phase' | 'ground', Overcurrent>>[] };
  })[];
  others?: PlannedRelay['ladder']; uses: string[];
  valid: Conditions[];
  sites: DrawnSite[];
  ties: { name: string; line: number; transfers: string[] }[];
}

interface Pair { primary: number; backup: number; ordered: boolean; compatible: Conditions[][] }

interface SolvedFault extends MarkedFault { where: string; ground: boolean; by_group: (number | null)[][] }

interface PairCase { pair: number; reversed: [boolean, boolean]; faults: SolvedFault[] }

interface State { name: string; groups: number[]; closed: number; opened: number; cases: PairCase[] }

interface Mode { name: string; isolated: boolean; paths: number[][] }

interface Feeder {
  busbar: string; relays: PlannedRelay[]; own: number; on_ties: number[]; pairs: Pair[];
  bounds: { name: string; transfer?: string }[] | null; states: State[]; modes: Mode[]; shapes: Shapes;
}
