package dnp3

import "slices"

const latchOff = 0x04

// Latch is a control that sets a binary output.
type Latch struct {
	Index uint16
	On    bool
}

// control answers a select or an operate with its own objects, each with its status.
func (s *sitting) control(request []byte, headers []header, selected selection) (body []byte, rejected uint16) {
	var objects []object
	for _, h := range headers {
		if h.group != groupBinaryControl {
			return nil, unknownObject
		}
		if h.qualifier != indexed8 && h.qualifier != indexed16 {
			return nil, badParameter
		}
		objects = append(objects, h.objects...)
	}
	body = request[requestHeader:]
	if len(objects) == 0 || responseHeader+len(body) > maxFragment {
		return nil, badParameter
	}
	for i, status := range s.statuses(request, objects, selected) {
		objects[i].setStatus(status)
	}
	return body, 0
}

// statuses carries a request out. One latch that cannot be selected leaves all of its request unselected.
func (s *sitting) statuses(request []byte, objects []object, selected selection) []Status {
	all := func(status Status) []Status { return slices.Repeat([]Status{status}, len(objects)) }
	latches, plain := latchesOf(objects)
	switch function := request[1]; {
	case !plain, function == directOperate:
		return all(NotSupported)
	case function == operate && !selected.allows(request):
		return all(NoSelect)
	case function == operate:
		return s.Operate(latches)
	}
	statuses := s.Select(latches)
	if slices.Max(statuses) == 0 {
		s.selection = selectionBy(request)
	}
	return statuses
}

// latchesOf reports whether each control latches a different output, once.
func latchesOf(objects []object) (latches []Latch, plain bool) {
	for _, o := range objects {
		latching, once := o.value == latchOn || o.value == latchOff, o.raw[1] == 1
		repeated := slices.ContainsFunc(latches, func(l Latch) bool { return l.Index == o.index })
		if !latching || !once || repeated {
			return nil, false
		}
		latches = append(latches, Latch{o.index, o.value == latchOn})
	}
	return latches, true
}
