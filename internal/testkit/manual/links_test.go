// Package manual_test checks that the Markdown files have no broken links and cover the product.
package manual_test

import (
	"flag"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

var rootDirectory = flag.String("root", "../../..", "the repository, or an unpacked release archive")

// anchorPunctuation matches the characters that GitHub omits from a heading's anchor.
var anchorPunctuation = regexp.MustCompile(`[^\pL\pN _-]`)

type page struct {
	anchors []string
	links   []string
}

// visitNodes calls visit for node and its descendants, in document order.
func visitNodes(node ast.Node, visit func(ast.Node)) {
	visit(node)
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		visitNodes(child, visit)
	}
}

func parsePage(source []byte) (parsed page) {
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	visitNodes(document, func(node ast.Node) {
		switch node := node.(type) {
		case *ast.Link:
			parsed.links = append(parsed.links, string(node.Destination))
		case *ast.Image:
			parsed.links = append(parsed.links, string(node.Destination))
		case *ast.Heading:
			parsed.addAnchor(node, source)
		}
	})
	return parsed
}

func (p *page) addAnchor(heading *ast.Heading, source []byte) {
	var title strings.Builder
	visitNodes(heading, func(node ast.Node) {
		if part, isText := node.(*ast.Text); isText {
			title.Write(part.Value(source))
		}
	})
	base := strings.ReplaceAll(anchorPunctuation.ReplaceAllString(strings.ToLower(title.String()), ""), " ", "-")
	anchor := base
	for suffix := 1; slices.Contains(p.anchors, anchor); suffix++ {
		anchor = fmt.Sprintf("%s-%d", base, suffix)
	}
	p.anchors = append(p.anchors, anchor)
}

// loadPages returns the Markdown files of files by path.
func loadPages(t *testing.T, files fs.FS) map[string]page {
	pages := map[string]page{}
	err := fs.WalkDir(files, ".", func(filePath string, _ fs.DirEntry, err error) error {
		if name := path.Base(filePath); name == "node_modules" || name == "dist" {
			return fs.SkipDir
		}
		if err != nil || path.Ext(filePath) != ".md" {
			return err
		}
		source, err := fs.ReadFile(files, filePath)
		pages[filePath] = parsePage(source)
		return err
	})
	if err != nil || len(pages) == 0 {
		t.Fatalf("found %d Markdown files, error: %v", len(pages), err)
	}
	return pages
}

func isLinkBroken(files fs.FS, pages map[string]page, pagePath, link string) bool {
	target, err := url.Parse(link)
	if err != nil || target.IsAbs() {
		return err != nil
	}
	targetPath := pagePath
	if target.Path != "" {
		targetPath = path.Join(path.Dir(pagePath), target.Path)
	}
	_, err = fs.Stat(files, targetPath)
	return err != nil || target.Fragment != "" && !slices.Contains(pages[targetPath].anchors, target.Fragment)
}

func findBrokenLinks(t *testing.T, files fs.FS) (broken []string) {
	pages := loadPages(t, files)
	for pagePath, parsed := range pages {
		for _, link := range parsed.links {
			if isLinkBroken(files, pages, pagePath, link) {
				broken = append(broken, pagePath+": "+link)
			}
		}
	}
	slices.Sort(broken)
	return broken
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, link := range findBrokenLinks(t, os.DirFS(*rootDirectory)) {
		t.Errorf("broken link in %s", link)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	files := fstest.MapFS{
		"README.md": {Data: []byte("[a](docs/a.md#a-replicas-key_file) [b](docs/a.md#limits-1) [c](docs/) [d](https://example.com/x)\n" +
			"`[e](code.md)` [f](docs/a.md#comment) ![g](missing.png)\n")},
		"docs/a.md": {Data: []byte("# A replica's `key_file`\n## Limits\n## Limits\n```sh\n# comment\n```\n\n" +
			"| Links |\n|---|\n| [a](#limits) [b](#limits-2) [c](../README.md) [d](../../README.md) |\n")},
	}
	expected := []string{"README.md: docs/a.md#comment", "README.md: missing.png", "docs/a.md: #limits-2", "docs/a.md: ../../README.md"}
	broken := findBrokenLinks(t, files)
	if !slices.Equal(broken, expected) {
		t.Errorf("broken links are %q, expected %q", broken, expected)
	}
}
