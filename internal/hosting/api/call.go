package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/nodelog"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	longestBody = 4 << 10
	// longestList is for the bodies that list zones.
	longestList = 256 << 10
	// These count characters. A zone's log keeps a name and a reason whole.
	longestName, longestReason, longestURL = 60, 200, 2 << 10
	// defaultWait and longestWait bound how long a request waits for the nodes.
	defaultWait, longestWait = 5 * time.Second, 30 * time.Second
	// patience is how long a client may take to send a request, to take an answer, or to send the next.
	patience = 10 * time.Second
)

// The codes of errors that arise before a request reaches the zones.
const (
	badRequest                  = reply.BadRequest
	unauthenticated  reply.Code = "unauthenticated"
	forbidden        reply.Code = "forbidden"
	crossOrigin      reply.Code = "cross_origin"
	methodNotAllowed reply.Code = "method_not_allowed"
	tooLarge         reply.Code = "too_large"
	notReady         reply.Code = "not_ready"
	internal         reply.Code = "internal"
)

func statuses() map[reply.Code]int {
	return map[reply.Code]int{
		badRequest: 400, unauthenticated: 401, forbidden: 403, crossOrigin: 403,
		reply.NotFound: 404, reply.NotRecorded: 404, methodNotAllowed: 405,
		reply.NotGoverned: 409, reply.HasDevice: 409, reply.Superseded: 409,
		reply.TransferRefused: 409, reply.TransferConflict: 409, reply.TransferUnknown: 409, reply.ClockBehind: 409,
		reply.TransferDeclined: 409, reply.ModeRefused: 409, reply.ModeUnknown: 409, reply.BypassRefused: 409, reply.TooManyHolds: 409, reply.Shed: 409,
		reply.AnothersOrder: 409, reply.TooManyOrders: 409,
		reply.WhichHold: 409, reply.WhichOrder: 409, reply.AnothersHold: 409, reply.FallsShort: 409, reply.NoSuchMode: 404, reply.NotFinished: 504,
		late: 409, tooLarge: 413, busy: 429, internal: 500, notReady: 503,
		reply.Unreachable: 504, reply.NotSaved: 504, reply.NotPermitted: 504, reply.NotCertified: 504, reply.NotBegun: 504,
		reply.NotTaken: 504,
	}
}

// StatusOf is the HTTP status that goes with a code.
func StatusOf(code reply.Code) int { return statuses()[code] }

// Failure is the body of every error.
type Failure struct {
	Error *reply.Refusal `json:"error"`
}

// call is a request that has passed the guards.
type call struct {
	// Context ends when the request's wait does.
	context.Context
	request *http.Request
	bearer
	// name is the one in the path.
	name   string
	query  url.Values
	body   []byte
	author wire.Author
	// key is that of the order's control.Origin.
	key uint64
}

func (s *Server) handler() http.Handler {
	mux, methods := http.NewServeMux(), map[string][]string{}
	for _, rt := range s.routes() {
		mux.Handle(rt.method+" "+rt.path, s.guard(rt))
		methods[rt.path] = append(methods[rt.path], rt.method)
	}
	refuse := func(w http.ResponseWriter, r *http.Request, err error) { s.finish(w, &call{request: r}, nil, err) }
	for path, allowed := range methods {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Allow", strings.Join(allowed, ", "))
			refuse(w, r, reply.Refuse(methodNotAllowed, "this path takes %s", strings.Join(allowed, " or ")))
		})
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		refuse(w, r, reply.Refuse(reply.NotFound, "there is no such path; /openapi.yaml lists them"))
	})
	return mux
}

func (s *Server) guard(rt route) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		r, answering := outlastingHalfClose(r)
		c := &call{request: r, name: r.PathValue("name")}
		if rt.access > Public { // a person's requests are logged whole, and those to sign on hold secrets
			c.bearer = s.credentials.Load().bearerOf(r)
		}
		wait, err := c.admit(w, rt)
		if err == nil && rt.access >= Operate {
			c.author.At = max(1, s.Client.Standing.Date().Unix())
		}
		if err == nil {
			err = s.authorise(rt, c)
		}
		if err == nil {
			var leave func()
			leave, err = s.lanes.enter(rt, c)
			if err == nil {
				defer leave()
			}
		}
		ctx := r.Context()
		answered := func() {}
		if err == nil && rt.access == Operate {
			order := s.gate.open(r, c.author.By, s.protects(rt, c), s.modesSetBy(rt, c)...)
			order.releasedLike(c.query.Get("id"), declaredIn(rt, c))
			order.guards(s.guardedBy(rt, c))
			answered = order.close
			var given node.Time
			given, err = order.pass()
			if err == nil {
				origin := order.origin(c, given)
				c.key = origin.Key
				ctx = s.Client.WithGiven(dispatch.WithOrigin(dispatch.WithWanted(ctx, order), origin), given)
				s.log.Info("order", append(c.origin(), c.words()...)...)
				nodelog.Settle(s.log) // it may take effect though the API ends before its answer
			}
		}
		var answer any
		if err == nil {
			var cancel context.CancelFunc
			c.Context, cancel = context.WithTimeout(ctx, wait)
			defer cancel()
			answer, err = rt.answer(c)
			if mayHaveActed(err) {
				s.credit(rt, c)
			}
		}
		answered()
		answering(rt.path == "/v1/events/stream")
		s.finish(w, c, answer, err)
	}
}

// admit checks all that can be checked before anything is done, and returns how long to wait.
func (c *call) admit(w http.ResponseWriter, rt route) (wait time.Duration, err error) {
	r := c.request
	switch {
	case rt.access > Public && fromElsewhere(r):
		return 0, reply.Refuse(crossOrigin, "pages of other origins may not use this API")
	case c.access == Public && rt.access > Public:
		w.Header().Set("WWW-Authenticate", "Bearer")
		return 0, cmp.Or[error](c.refusal, reply.Refuse(unauthenticated, "give a valid token, as Authorization: Bearer TOKEN"))
	case c.access < rt.access:
		return 0, reply.Refuse(forbidden, "this token can only read")
	case characters(r.RequestURI) > longestURL:
		return 0, reply.Refuse(tooLarge, "the path and query are over %d characters", longestURL)
	}
	if c.query, err = url.ParseQuery(r.URL.RawQuery); err != nil {
		return 0, reply.Refuse(badRequest, "the query: %v", err)
	}
	for key, values := range c.query {
		repeats := key == "machine" || key == "zone" && rt.path == "/v1/mode"
		known := slices.Contains(rt.query, key) || rt.path == signedOnPath // providers add their own
		if !known || (len(values) > 1 && !repeats) {
			return 0, reply.Refuse(badRequest, "the query has %q; this path takes %v, once each", key, rt.query)
		}
	}
	if wait = defaultWait; c.query.Has("wait") {
		if wait, err = time.ParseDuration(c.query.Get("wait")); err != nil || wait < time.Millisecond || wait > longestWait {
			return 0, reply.Refuse(badRequest, "wait must be a time such as 2s, from 1ms to %v", longestWait)
		}
	}
	by, reason := strings.TrimSpace(c.query.Get("by")), c.query.Get("reason")
	switch {
	case utf8.RuneCountInString(by) > longestName || !utf8.ValidString(by):
		return 0, reply.Refuse(badRequest, "by must be a name of at most %d characters, in UTF-8", longestName)
	case !utf8.ValidString(reason):
		return 0, reply.Refuse(badRequest, "reason must be in UTF-8")
	case utf8.RuneCountInString(reason) > longestReason && rt.keepsReason():
		return 0, reply.Refuse(badRequest, "reason has %d characters, and a zone's log keeps at most %d", utf8.RuneCountInString(reason), longestReason)
	}
	by, err = c.signature(by)
	c.author = wire.Author{By: by, Reason: reason}
	return wait, cmp.Or(err, c.readBody(w, rt))
}

// characters counts those that a path and query stand for.
func characters(uri string) int {
	plain, _ := url.QueryUnescape(uri) // a malformed one counts as it is
	return utf8.RuneCountInString(cmp.Or(plain, uri))
}

var holdID = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,39}$`)

// CheckID refuses what cannot name a hold or a standing order.
func CheckID(id string) error {
	if !holdID.MatchString(id) {
		return reply.Refuse(badRequest, "id must be 1 to 40 letters, digits, dots, dashes or underscores, and start with a letter or a digit")
	}
	return nil
}

func (c *call) holdOrder() (control.HoldOrder, error) {
	order := control.HoldOrder{Release: c.request.Method == http.MethodDelete, Author: c.author, ID: c.query.Get("id")}
	if err := CheckID(order.ID); err != nil && c.query.Has("id") {
		return order, err
	}
	if order.ID == "" && !order.Release && c.key != 0 {
		order.ID = strconv.FormatUint(c.key, 36) // every API must draw the same
	}
	var err error
	if order.Anyones, err = c.flag("anyones"); order.Anyones && order.ID == "" {
		return order, reply.Refuse(badRequest, "anyones needs the id of the hold")
	}
	return order, err
}

func (c *call) flag(name string) (bool, error) {
	set, err := strconv.ParseBool(cmp.Or(c.query.Get(name), "false"))
	if err != nil {
		return false, reply.Refuse(badRequest, "%s must be true or false", name)
	}
	return set, nil
}

func (c *call) time(name string) (time.Time, error) { return parseTime(name, c.query.Get(name)) }

func parseTime(name, text string) (time.Time, error) {
	at, err := time.Parse(time.RFC3339, text)
	if err == nil {
		_, err = at.MarshalText() // it refuses offsets that Parse takes, such as +24:00
	}
	if err != nil {
		return at, reply.Refuse(badRequest, "%s must be a time with its zone, such as 2030-05-01T12:00:00Z; in a query, write + as %%2B", name)
	}
	return node.Bounded(at), nil
}

func (c *call) readBody(w http.ResponseWriter, rt route) (err error) {
	if c.request.ContentLength == 0 {
		return nil
	}
	longest := cmp.Or(rt.body, longestBody)
	c.body, err = io.ReadAll(http.MaxBytesReader(w, c.request.Body, longest))
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return reply.Refuse(tooLarge, "the body is over %d bytes", longest)
	}
	if err != nil {
		return reply.Refuse(badRequest, "the body: %v", err)
	}
	if len(c.body) > 0 && rt.body == 0 {
		return reply.Refuse(badRequest, "this request takes no body")
	}
	return nil
}

// decode reads the body as one JSON object with no unknown or repeated key.
func (c *call) decode(value any) error {
	decoder := json.NewDecoder(bytes.NewReader(c.body))
	decoder.DisallowUnknownFields()
	if !json.Valid(c.body) {
		return reply.Refuse(badRequest, "the body is not one JSON value")
	}
	keys := c.keys()
	for i, key := range keys {
		if slices.ContainsFunc(keys[:i], sameKey(key)) {
			return reply.Refuse(badRequest, "the body has the key %q twice", key)
		}
	}
	err := decoder.Decode(value)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return reply.Refuse(badRequest, "the body has a JSON %s in the wrong place: %q", wrong.Value, wrong.Field)
	}
	if err != nil {
		return reply.Refuse(badRequest, "the body: %v", err)
	}
	return nil
}

// mostKeys is more than any body may have, so one with more has an unknown or a repeated key among its first.
const mostKeys = 16

// keys lists the first keys of a body that is valid JSON. No body has an object within it.
func (c *call) keys() (keys []string) {
	decoder := json.NewDecoder(bytes.NewReader(c.body))
	if first, _ := decoder.Token(); first != json.Delim('{') {
		return nil
	}
	for decoder.More() && len(keys) < mostKeys {
		key, _ := decoder.Token()
		keys = append(keys, fmt.Sprint(key))
		_ = decoder.Decode(new(json.RawMessage))
	}
	return keys
}

// sameKey ignores case, as the decoder does.
func sameKey(key string) func(string) bool {
	return func(other string) bool { return strings.EqualFold(key, other) }
}

// finish logs a request, and answers with an error, a handler's own output, or JSON.
func (s *Server) finish(w http.ResponseWriter, c *call, answer any, err error) {
	code, status := reply.Code("ok"), http.StatusOK
	if err != nil {
		refusal, known := errors.AsType[*reply.Refusal](err)
		if !known {
			refusal = &reply.Refusal{Code: internal, Message: err.Error()}
		}
		code, status, answer = refusal.Code, StatusOf(refusal.Code), Failure{refusal}
	}
	var text bytes.Buffer
	own, isOwn := answer.(http.Handler)
	if !isOwn {
		if err := json.NewEncoder(&text).Encode(answer); err != nil {
			s.finish(w, c, nil, fmt.Errorf("the outcome is %s, but the answer cannot be written: %w", code, err))
			return
		}
	}
	if c.request.ContentLength != 0 && c.body == nil {
		w.Header().Set("Connection", "close") // or the answer would wait for the body
	}
	if code == busy {
		w.Header().Set("Retry-After", "1")
	}
	s.answers.WithLabelValues(string(code)).Inc()
	s.logCall(c, code, answer)
	w.Header().Set(ticketHeader, s.gate.ticket())
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if isOwn {
		own.ServeHTTP(w, c.request)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = text.WriteTo(w) // it fails only if the client has gone
}

// logCall keeps readings to the debug level. Orders are logged with their outcome.
func (s *Server) logCall(c *call, code reply.Code, answer any) {
	r, level := c.request, slog.LevelDebug
	fields := append(c.origin(), "code", code)
	switch {
	case code == unauthenticated || code == forbidden || code == crossOrigin || code == internal:
		level, fields = slog.LevelWarn, append(fields, "answer", answer)
	case r.Method != http.MethodGet && c.access == Operate && code != busy:
		level, fields = slog.LevelInfo, slices.Concat(fields, c.words(), []any{"answer", answer})
	}
	if level > slog.LevelDebug && c.access == Public {
		omitted, admitted := s.strangers.admit(time.Now())
		if !admitted {
			return
		}
		fields = append(fields, "unlogged", omitted)
	}
	s.log.Log(r.Context(), level, "request", fields...)
	if level > slog.LevelDebug {
		nodelog.Settle(s.log)
	}
}

func (c *call) origin() []any {
	r := c.request
	fields := []any{"method", r.Method, "path", r.URL.Path[:min(len(r.URL.Path), longestURL)], "from", r.RemoteAddr, "access", c.access.String()}
	if c.user != nil {
		fields = append(fields, "user", c.user.Name)
	}
	return fields
}

func (c *call) words() []any {
	return []any{"by", c.author.By, "reason", c.query.Get("reason"), "body", string(c.body)}
}

// document is an answer that is already written.
func document(contentType string, parts ...[]byte) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", contentType)
		for _, part := range parts {
			_, _ = w.Write(part)
		}
	}
}
