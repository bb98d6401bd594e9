//! Carries the refusal of a restore from one call of the hook to the next, in the domain's own XML.
//!
//! libvirt 11.3 takes a failure of the hook's `restore` for a success, and deletes the saved memory. So that
//! call succeeds, and returns the XML with a note. libvirt passes the XML on to `prepare`, which fails.

use roxmltree::Document;

const NAMESPACE: &str = "urn:tidewater:refusal";

/// Returns `xml` with a note of the refusal `message`, unless it is not a domain's XML.
pub(crate) fn add(xml: &str, message: &str) -> Option<String> {
    let document = Document::parse(xml).ok()?;
    let domain = document.root_element();
    let message = message.replace('&', "&amp;").replace('<', "&lt;");
    let message = message.replace('>', "&gt;").replace(char::is_control, " ");
    let note =
        format!("<metadata><r:refused xmlns:r='{NAMESPACE}'>{message}</r:refused></metadata>");
    // The domain will not run, so it needs none of its other metadata.
    let place = match domain.children().find(|it| it.has_tag_name("metadata")) {
        Some(metadata) => metadata.range(),
        None => {
            let start = domain.first_child()?.range().start;
            start..start
        }
    };
    let mut noted = xml.to_owned();
    noted.replace_range(place, &note);
    Some(noted)
}

/// The message that [`add`] has put in `xml`.
pub(crate) fn find(xml: &str) -> Option<String> {
    let document = Document::parse(xml).ok()?;
    let note = (document.descendants()).find(|it| it.has_tag_name((NAMESPACE, "refused")))?;
    Some(note.text().unwrap_or_default().to_owned())
}
