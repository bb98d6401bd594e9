//! Finds the serialized types in the product's source code.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use quote::ToTokens;
use syn::{Attribute, Field, Fields, Item};

use crate::schema::{KEYS, Schema, Shape};

/// The beginnings of the names of the types that agents send each other. These are encoded by position,
/// and so is every type that they contain.
const SENT: [&str; 2] = ["agent::", "mirror::"];
/// Likewise for the types that only a host's files hold.
const STORED: [&str; 2] = ["volume::", "agent::Label"];
/// The types of an agent that are JSON, although their names begin like those.
const AGENTS_JSON: [&str; 1] = ["agent::Ahead"];
/// The types of the protocol that are also the whole value of a file.
const ALSO_STORED: [&str; 2] = ["ownership::Attachments", "ownership::Provisioning"];
/// The command line's own types are only printed.
const UNSHARED_CRATE: &str = "tidewater";
/// The types and the fields that the source code spells differently from the golden files, each with its spelling
/// there. No encoding holds the name of a type, so a type may be renamed or moved.
pub(crate) const FORMER_SPELLINGS: [(&str, &str); 6] = [
    ("StoredHolder", "Holder"),
    ("holders: Vec<StoredHolder>", "holders: Vec<Holder>"),
    (
        "damaged: DamagedBlocks",
        "damaged: BTreeMap<u64, BlockDamage>",
    ),
    ("PowerOffQuestion", "Question"),
    (
        "before_patch: Option<Baseline>",
        "before_patch: Option<crate::rollout::Baseline>",
    ),
    (
        "called_safe: Option<PowerOffQuestion>",
        "called_safe: Option<crate::hosts::control_plane::Question>",
    ),
];
/// The crates whose types the golden files list as another's.
const FORMER_CRATES: [(&str, &str); 3] = [
    ("storage", "volume"),
    ("cluster", "controller"),
    ("policy", "controller"),
];

/// The types of this checkout. A type that is both sent and stored in a host's files is in both schemas.
#[derive(Debug)]
pub struct Schemas {
    /// What programs send each other and what the registry stores, with its keys.
    pub protocol: Schema,
    /// What a host stores in its files.
    pub files: Schema,
}

impl Schemas {
    /// Reads this checkout's source code.
    pub fn read() -> Self {
        let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates");
        let shared = list(&crates).filter(|folder| !folder.ends_with(UNSHARED_CRATE));
        let all = BTreeMap::from_iter(shared.flat_map(|folder| read_crate(&folder)));
        let all = Schema(all);
        let is_local = |name: &str| STORED.iter().any(|it| name.starts_with(it));
        let is_sent = |name: &str| {
            SENT.iter().any(|it| name.starts_with(it))
                && !is_local(name)
                && !AGENTS_JSON.contains(&name)
        };
        let sent = all.with_contents(is_sent);
        let stored = all.with_contents(|name| is_local(name) || ALSO_STORED.contains(&name));

        let (mut protocol, mut files) = (Schema::default(), Schema::default());
        for (name, shape) in all.0 {
            let positional = |is_positional| Shape {
                is_positional,
                ..shape.clone()
            };
            if stored.contains(&name) {
                files.0.insert(name.clone(), positional(true));
            }
            if sent.contains(&name) || !is_local(&name) {
                let shape = positional(sent.contains(&name));
                protocol.0.insert(name, shape);
            }
        }
        let keys = registry_keys(&crates.join("cluster/src/store/entries.rs"));
        protocol.0.insert(KEYS.to_owned(), keys);
        Self { protocol, files }
    }
}

fn list(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(folder).expect("the checkout is readable");
    let paths = entries.map(|entry| entry.expect("the checkout is readable").path());
    BTreeSet::from_iter(paths).into_iter()
}

fn read(file: &Path) -> String {
    fs::read_to_string(file).expect("the checkout is readable")
}

/// Returns the serialized types of one crate. Only a name that occurs twice there has its file's name
/// too, so that most types can move without changing the golden files.
fn read_crate(folder: &Path) -> Vec<(String, Shape)> {
    let stem = |path: &Path| path.file_stem().unwrap_or_default().display().to_string();
    let mut types = Vec::new();
    for path in files_under(folder.join("src")) {
        let file = syn::parse_file(&read(&path)).expect("the source code compiles");
        let found = file.items.iter().filter_map(describe);
        types.extend(found.map(|(name, shape)| (name, stem(&path), shape)));
    }
    let listed = as_listed(&FORMER_CRATES, stem(folder));
    let qualify = |(name, file, shape): &(String, String, Shape)| {
        let name = match types.iter().filter(|(other, ..)| other == name).count() {
            1 => format!("{listed}::{name}"),
            _ => format!("{listed}::{file}::{name}"),
        };
        (name, shape.clone())
    };
    types.iter().map(qualify).collect()
}

fn files_under(path: PathBuf) -> Vec<PathBuf> {
    match path.is_dir() {
        true => list(&path).flat_map(files_under).collect(),
        false => vec![path],
    }
}

/// Returns the name and the shape of `item`, if it is a type that derives either of serde's traits.
fn describe(item: &Item) -> Option<(String, Shape)> {
    let (name, attributes, members) = match item {
        Item::Struct(it) => (&it.ident, &it.attrs, describe_fields(&it.fields)),
        Item::Enum(it) => {
            let describe = |variant: &syn::Variant| {
                let fields = match describe_fields(&variant.fields).join(", ") {
                    fields if fields.is_empty() => fields,
                    fields => format!("({fields})"),
                };
                annotate(format!("{}{fields}", variant.ident), &variant.attrs)
            };
            (
                &it.ident,
                &it.attrs,
                it.variants.iter().map(describe).collect(),
            )
        }
        _ => return None,
    };
    let derives = arguments_of("derive", attributes);
    let shape = Shape {
        is_positional: false,
        is_enum: matches!(item, Item::Enum(_)),
        attributes: annotate(String::new(), attributes),
        members,
    };
    let is_serialized = derives.contains("Serialize") || derives.contains("Deserialize");
    is_serialized.then(|| (as_listed(&FORMER_SPELLINGS, name.to_string()), shape))
}

fn describe_fields(fields: &Fields) -> Vec<String> {
    let describe = |field: &Field| {
        let name = field.ident.as_ref().map(|name| format!("{name}: "));
        let text = name.unwrap_or_default() + &tidy(&field.ty);
        annotate(as_listed(&FORMER_SPELLINGS, text), &field.attrs)
    };
    let is_encoded = |field: &&Field| arguments_of("serde", &field.attrs) != "skip";
    fields.iter().filter(is_encoded).map(describe).collect()
}

/// Returns what the golden files have for `text`, by a `table` of present and former names.
fn as_listed(table: &[(&str, &str)], text: String) -> String {
    let found = table.iter().find(|(present, _)| *present == text);
    found.map_or(text, |(_, former)| (*former).to_owned())
}

/// Appends the `serde` attributes, if there are any, to `text`.
fn annotate(text: String, attributes: &[Attribute]) -> String {
    match arguments_of("serde", attributes) {
        serde if serde.is_empty() => text,
        serde => format!("{text} #[{serde}]").trim_start().to_owned(),
    }
}

/// Returns the arguments of all attributes that are called `name`.
fn arguments_of(name: &str, attributes: &[Attribute]) -> String {
    let lists = (attributes.iter()).filter_map(|attribute| attribute.meta.require_list().ok());
    let named = lists.filter(|list| list.path.is_ident(name));
    Vec::from_iter(named.map(|list| tidy(&list.tokens))).join(", ")
}

/// Prints tokens with the usual spacing.
fn tidy(tokens: &impl ToTokens) -> String {
    let text = tokens.to_token_stream().to_string().replace(' ', "");
    (text.replace(',', ", ").replace(';', "; ")).replace('=', " = ")
}

/// Lists the registry's key prefixes and their types, as if they were the variants of an enum.
fn registry_keys(entries: &Path) -> Shape {
    let source = read(entries);
    let (_, table) = source.split_once("\nentries! {\n").expect("it has a table");
    let rows = table
        .lines()
        .filter(|line| !line.trim().starts_with("//"))
        .take_while(|line| *line != "}");
    Shape {
        is_positional: false,
        is_enum: true,
        attributes: String::new(),
        members: rows.map(|row| row.trim().to_owned()).collect(),
    }
}
