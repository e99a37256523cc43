package fault

import (
	"github.com/epochrelay/epochrelay/internal/physics/sparse"
)

// field is the voltages that some injections cause everywhere, with the currents in those lines that have been asked for.
// A fault's solution is a sum of a few fields, and a study asks for the same lines in thousands of faults.
type field struct {
	// whole has every row. If it is nil, column finds those that are asked for.
	whole  []complex128
	column sparse.Column
	// slot gives each end of each line one more than its place in kept, or 0.
	slot []int32
	kept []lineEnd
}

type lineEnd struct {
	key  int
	amps [3]complex128
}

func (f *field) at(row int32) complex128 {
	if f.whole != nil {
		return f.whole[row]
	}
	return f.column.At(row)
}

// alter returns the voltages of a whole field, to be changed.
func (f *field) alter() []complex128 {
	for i := range f.kept {
		f.slot[f.kept[i].key] = 0
	}
	f.kept = f.kept[:0]
	return f.whole
}

// into gives the currents into a line that is connected at both ends. They are valid until the next call.
func (f *field) into(lines []*line, line, end int) *[3]complex128 {
	if f.slot == nil {
		f.slot = make([]int32, 2*len(lines))
	}
	key := 2*line + end
	if f.slot[key] == 0 {
		f.kept = append(f.kept, lineEnd{key, f.through(lines[line], end)})
		f.slot[key] = int32(len(f.kept))
	}
	return &f.kept[f.slot[key]-1].amps
}

func (f *field) through(l *line, end int) (amps [3]complex128) {
	var near, drop [maxWires]complex128
	for wire := range l.wires {
		near[wire] = f.at(l.rows[end][wire])
		drop[wire] = near[wire] - f.at(l.rows[1-end][wire])
	}
	for wire, phase := range l.phase[end][:l.wires] {
		for other := 0; other < l.wires && phase >= 0; other++ {
			amps[phase] += l.y[wire][other]*drop[other] + l.charging[wire][other]*near[other]
		}
	}
	return amps
}

// mostRowsKept bounds the responses to single rows that a solver keeps. Callers work through one
// place at a time, so more are seldom used again, and many cores fill fresh memory slowly.
const mostRowsKept = 48

// responses keeps, until the matrix changes, the fields that one amp causes.
type responses struct {
	ofRow, ofFormer []*field
	rowsKept        []int32
	spare           []*field
}

func (s *Solver) rowResponse(row int32) *field {
	if s.ofRow[row] == nil {
		s.ofRow[row], s.rowsKept = s.respond([]int32{row}, []complex128{1}), append(s.rowsKept, row)
	}
	return s.ofRow[row]
}

// respond returns the field of some currents into the rows of one bus.
func (s *Solver) respond(rows []int32, amps []complex128) *field {
	if len(s.spare) == 0 {
		s.spare = append(s.spare, &field{})
	}
	f := s.spare[len(s.spare)-1]
	s.spare = s.spare[:len(s.spare)-1]
	f.alter()
	f.column.Solve(s.matrix, rows, amps)
	return f
}

func (r *responses) forget() {
	r.forgetRows()
	for i, f := range r.ofFormer {
		if f != nil {
			r.spare, r.ofFormer[i] = append(r.spare, f), nil
		}
	}
}

func (r *responses) forgetRows() {
	for _, row := range r.rowsKept {
		r.spare, r.ofRow[row] = append(r.spare, r.ofRow[row]), nil
	}
	r.rowsKept = r.rowsKept[:0]
}
