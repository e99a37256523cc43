// What the API says of abnormal feeders, unprotected lines, people's actions and ties.

interface Summary { abnormal?: Hold[]; tagged?: string[] }

interface Holding { abnormal?: Hold[] }

interface LineSection { relay: string; feeder?: string; km: number; beyond_km: number; slow: boolean; recloses: boolean; trouble?: string }

interface Unprotected { zone: string; km: number; sections: LineSection[]; why: string }

interface UnprotectedLines { ordered: number; unknown: string[]; no_fast_trip?: string[]; bypassed?: string[]; km: number; zones: Unprotected[] }

interface Zone { unprotected?: Unprotected }

interface Action { at: string; by: string; reason: string; did: string; of?: 'declaration' | 'choice' | 'position'; to?: string; id?: string; mode?: string; starts?: string; ends?: string; unsigned?: boolean; feeders: string[] }

interface Actions { actions: Action[]; doubts: { text: string; feeders: string[] }[] }

interface Ties { awaited: { name: string; feeders: string[]; last?: string }[]; unheard: string[] }

interface LiveRelay { tagged?: boolean; may_bypass?: boolean; in_control?: boolean }

interface Stay { tagged?: boolean }
