// Package console is the gateway's pages for people: plain HTML, CSS and
// JavaScript, served from the program, that draw what the HTTP API says.
//
// Other firms choose the keys that evidence quotes, and their servers choose the
// figures. So the scripts build nodes and never parse markup (dom.js), and the
// gateway's content security policy would stop them if they tried.
package console

import (
	"cmp"
	"embed"
	"net/http"
	"path"
)

//go:embed *.html *.css *.js *.svg
var files embed.FS

// Package mime would ask the operating system, and some get scripts wrong.
var types = map[string]string{
	".html": "text/html; charset=utf-8", ".css": "text/css; charset=utf-8", ".js": "text/javascript; charset=utf-8", ".svg": "image/svg+xml",
}

// Serve sends the file that the route's {file} names, or else the page.
func Serve(w http.ResponseWriter, r *http.Request) {
	name := cmp.Or(r.PathValue("file"), "index.html")
	content, err := files.ReadFile(name)
	if err != nil {
		http.Error(w, "The console has no such file: it begins at /.", http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", types[path.Ext(name)])
	_, _ = w.Write(content) // an error means that the caller has gone
}
