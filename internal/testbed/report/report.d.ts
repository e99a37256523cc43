// The report's data, as page.go writes it.

interface Violation { promise: string; at_s: number; for_s?: number; zone: string; what: string }

interface ReportIndex { violations?: Violation[]; worst?: Violation; zones?: string[]; first: string; duration: number; series?: (Omit<Series, 'colour'> & { name: string })[] }

interface ReportZone { zone: string; until: number; marks?: Mark[]; relays: (Omit<Track, 'moves'> & Partial<Track>)[] }
