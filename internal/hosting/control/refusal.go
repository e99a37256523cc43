package control

import "fmt"

// Code says why a request did not succeed. Programs rely on these, so none is ever renamed.
type Code string

// The codes. After the last four, an order may or may not have taken effect, and can be repeated.
const (
	NotFound         Code = "not_found"
	NotRecorded      Code = "not_recorded"
	NotGoverned      Code = "not_governed"
	HasDevice        Code = "has_device"
	Superseded       Code = "superseded"
	TransferRefused  Code = "transfer_refused"
	TransferConflict Code = "transfer_conflict"
	TransferUnknown  Code = "transfer_unknown"
	Unreachable      Code = "unreachable"
	NotSaved         Code = "not_saved"
	NotPermitted     Code = "not_permitted"
	NotCertified     Code = "not_certified"
)

// Refusal is an error with a code.
type Refusal struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
}

func (r *Refusal) Error() string { return r.Message + " (" + string(r.Code) + ")" }

// Refuse returns a Refusal.
func Refuse(code Code, format string, args ...any) error {
	return &Refusal{Code: code, Message: fmt.Sprintf(format, args...)}
}
