//! `#[derive(Diff)]`, for the rows of the control shard in `tuplelog-state`.
//!
//! This crate depends on no other tuplelog crate.

use proc_macro::TokenStream;
use quote::quote;
use syn::{Data, DeriveInput, Field, Fields, Ident, parse_macro_input};

/// Implements `Diff` for a struct with named fields, so that a change logs only the fields that differ.
/// A field is logged by its position, so a new field goes last. `#[serde(skip)]` fields are not logged.
#[proc_macro_derive(Diff)]
pub fn derive_diff(input: TokenStream) -> TokenStream {
    let DeriveInput { ident: name, data, .. } = parse_macro_input!(input);
    let Data::Struct(syn::DataStruct { fields: Fields::Named(fields), .. }) = data else {
        let message = "`Diff` needs a struct with named fields; derive `PartialEq` instead";
        return syn::Error::new(name.span(), message).into_compile_error().into();
    };
    let stored_fields = fields.named.iter().filter(|field| !is_skipped(field));
    let (tags, fields): (Vec<u8>, Vec<_>) =
        (1..).zip(stored_fields.map(|field| &field.ident)).unzip();
    let table = quote!(crate::control::table);
    quote! {
        impl #table::Diff for #name {
            fn write_changes(&self, old: &Self, output: &mut Vec<u8>) -> bool {
                let mut writer = #table::ChangeWriter::new(output);
                #(writer.write_if_changed(&#tags, &self.#fields, &old.#fields);)*
                writer.finish()
            }

            fn apply_changes(&mut self, input: &mut #table::ChangeReader) -> #table::ApplyResult {
                while let Some(tag) = input.read_tag()? {
                    match tag {
                        #(#tags => #table::Diff::apply_changes(&mut self.#fields, input)?,)*
                        _ => return Err(#table::build_tag_error::<Self>(tag)),
                    }
                }
                Ok(())
            }
        }
    }
    .into()
}

fn is_skipped(field: &Field) -> bool {
    let mut attributes = field.attrs.iter().filter(|attribute| attribute.path().is_ident("serde"));
    attributes.any(|attribute| attribute.parse_args::<Ident>().is_ok_and(|word| word == "skip"))
}
