package health

// A Front is one of the fronts that the server's home lists.
type Front struct {
	Name        string         `json:"name"`
	Condition   FrontCondition `json:"condition"`
	Trouble     string         `json:"trouble,omitempty"`
	Connections int            `json:"connections"`
	Seats       int            `json:"seats"`
	Twice       bool           `json:"twice,omitempty"` // a second process has lately tried to link with its key
}

// A FrontCondition says whether a front takes clients.
type FrontCondition string

const (
	FrontOK       FrontCondition = "ok"
	FrontUnwell   FrontCondition = "unwell" // it is linked, but full, late or silent
	FrontDraining FrontCondition = "draining"
	FrontDrained  FrontCondition = "drained" // and has not come back
	FrontUnlinked FrontCondition = "unlinked"
)

// FrontConditions are all of them.
var FrontConditions = []FrontCondition{FrontOK, FrontUnwell, FrontDraining, FrontDrained, FrontUnlinked}
