package federation

import (
	"testing"

	"github.com/pelletier/go-toml/v2/unstable"
)

// Whatever checkLimits lets through, the TOML parser must find as shallow as checkLimits did.
func FuzzLimitsAgreeWithTheParser(f *testing.F) {
	f.Add([]byte("a = [[[[1]]]]"))
	f.Add([]byte(`a = [[[[']', "\""]]]] # [` + "\n[[b]]"))
	f.Add([]byte("a = [[[{b = 1979-05-27}]]]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if checkLimits(data) != nil {
			return
		}
		var p unstable.Parser
		for p.Reset(data); p.NextExpression(); {
			if depthOf(p.Expression()) > maxDepth {
				t.Fatal("the parser went deeper")
			}
		}
	})
}

func depthOf(n *unstable.Node) (depth int) {
	for child := n.Children(); child.Next(); {
		depth = max(depth, depthOf(child.Node()))
	}
	if n.Kind == unstable.Array || n.Kind == unstable.InlineTable {
		depth++
	}
	return depth
}
