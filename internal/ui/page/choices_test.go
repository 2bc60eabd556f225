package page

import (
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// choose sets a property of a control, as its user would.
func (p *stagedPage) choose(selector, property string) {
	p.until(`Object.assign($("` + selector + `"), {` + property + `}).dispatchEvent(new Event("change"))`)
}

func TestNoStepDropsAChoice(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	p := newStagedPage(t)
	p.address += "?light"
	p.open()
	preview := func(text string) {
		p.paste("#text", text)
		p.until(`!$("#send").disabled && !$("#send").click()`)
		p.until(`!$("#ask").hidden`)
	}
	publish := func(want client.Guards) {
		t.Helper()
		p.until(`!$("#yes").click()`)
		p.until(`$("#ask").hidden`)
		if queue := p.client.Waiting(); queue[len(queue)-1].Guards != want {
			t.Errorf("the queue is %+v, and the last post should have %+v", queue, want)
		}
	}
	preview("a typpo")
	p.choose("#least", "value: 1000")
	p.choose("#wait", "checked: true")
	p.until(`!$("#no").click()`)
	p.choose("#language", `value: "fr"`)
	preview("a typo")
	publish(client.Guards{Crowd: client.Thousand})
	preview("written anew")
	publish(client.Guards{Crowd: client.Thousand})
	preview("in a hurry")
	p.choose("#least", "value: 0")
	p.choose("#wait", "checked: false")
	publish(client.Unguarded)
	if t.Failed() {
		return
	}

	// This client is unguarded. One that is not offers its guards again for the next post.
	p.until(`Object.assign(state, { least: 100, wait: true }), offerGuards(), $("#least").value == 100 && $("#wait").checked`)
	p.until(`new URLSearchParams(location.search).has("light")`)
}

func TestALoweredGuardEndsWithItsDraft(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	p := newStagedPage(t)
	p.open()
	p.until(`state && ($("#least").value = 0, $("#wait").checked = false, Object.assign(state, { least: 100, wait: true }),
		$("#text").dispatchEvent(new Event("input")), $("#least").value == 100 && $("#wait").checked)`)
}
