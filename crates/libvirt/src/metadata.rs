//! Tidewater's notes in a domain's `<metadata>`, which libvirt passes on without reading them.

use roxmltree::{Document, Node};

/// One kind of note. It is an element with a namespace of its own, and holds only text.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Note {
    pub namespace: &'static str,
    pub name: &'static str,
}

/// Why the hook has refused a restore.
pub(crate) const REFUSAL: Note = Note {
    namespace: "urn:tidewater:refusal",
    name: "refused",
};

/// With the text `never`, an operator's word that no snapshot or block copy puts the guest on other storage.
pub(crate) const OVERLAYS: Note = Note {
    namespace: "urn:tidewater:overlays",
    name: "overlays",
};

impl Note {
    /// The text of this note in a domain's `xml`.
    pub(crate) fn read(self, xml: &str) -> Option<String> {
        let document = Document::parse(xml).ok()?;
        Some(self.find(metadata(&document)?)?.text()?.to_owned())
    }

    /// Returns a domain's `xml` with `text` as this note, in place of any earlier one.
    pub(crate) fn put(self, xml: &str, text: &str) -> Option<String> {
        let Self { namespace, name } = self;
        let text = text.replace('&', "&amp;").replace('<', "&lt;");
        let text = text.replace('>', "&gt;").replace(char::is_control, " ");
        let note = format!("<{name}:{name} xmlns:{name}='{namespace}'>{text}</{name}:{name}>");
        let document = Document::parse(xml).ok()?;
        let before = |node: Node| node.range().start..node.range().start;
        let whole = format!("<metadata>{note}</metadata>");
        let (place, new) = match metadata(&document) {
            None => (before(document.root_element().first_child()?), whole),
            Some(metadata) => match (self.find(metadata), metadata.first_child()) {
                (Some(earlier), _) => (earlier.range(), note),
                (None, Some(first)) => (before(first), note),
                (None, None) => (metadata.range(), whole),
            },
        };
        let mut noted = xml.to_owned();
        noted.replace_range(place, &new);
        Some(noted)
    }

    fn find<'a, 'text>(self, metadata: Node<'a, 'text>) -> Option<Node<'a, 'text>> {
        (metadata.children()).find(|it| it.has_tag_name((self.namespace, self.name)))
    }
}

fn metadata<'a, 'text>(document: &'a Document<'text>) -> Option<Node<'a, 'text>> {
    (document.root_element().children()).find(|it| it.has_tag_name("metadata"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_replaces_its_predecessor_and_leaves_other_metadata_alone() {
        const OTHER: &str = "<o:x xmlns:o='urn:other'>kept</o:x>";
        for metadata in ["", "<metadata/>", &format!("<metadata>{OTHER}</metadata>")] {
            let xml = format!("<domain><name>web</name>{metadata}</domain>");
            assert_eq!(REFUSAL.read(&xml), None);
            let noted = REFUSAL.put(&REFUSAL.put(&xml, "first").unwrap(), "a < b & c");
            let noted = noted.unwrap();
            assert_eq!(REFUSAL.read(&noted).as_deref(), Some("a < b & c"));
            assert!(!noted.contains("first") && noted.contains(OTHER) == xml.contains(OTHER));
        }
    }
}
