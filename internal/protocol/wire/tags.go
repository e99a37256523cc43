package wire

// The ID of a note on a Tag says why its relay counts as tagged.
const (
	// TagShown is for a relay that showed one when it was last read.
	TagShown = "tag"
	// TagUnread is for one that could not be read when its feeder was to restore reclosing.
	TagUnread = "unread tag"
)

// IsUnreadTag reports whether it stands for a tag that may or may not be on.
func (n Note) IsUnreadTag() bool { return n.Subject == Tag && n.ID == TagUnread }

// IsShownTag reports whether it stands for a tag that a relay has shown.
func (n Note) IsShownTag() bool { return n.Subject == Tag && n.ID != TagUnread }
