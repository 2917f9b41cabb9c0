//! The SDK's `#[derive(Stored)]`.
//!
//! Borsh's own derive refuses two types of one name, and an upgrade's `Account` often holds the previous `Account`.

use proc_macro2::TokenStream;
use quote::quote;
use syn::ext::IdentExt;
use syn::{Attribute, Data, DeriveInput, Fields, parse_macro_input, parse_quote};

/// Describes a struct or an enum as Borsh's derives store it.
///
/// In a header, `#[stored(owner)]` marks the field that is its owner's key, or that is a struct with such a mark.
#[proc_macro_derive(Stored, attributes(borsh, stored))]
pub fn derive_stored(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    let DeriveInput { attrs, ident, mut generics, data, .. } = parse_macro_input!(input);
    let places = if let Data::Struct(data) = &data { places_in(&data.fields) } else { quote!() };
    let shape = match data {
        Data::Struct(data) => shape_of(&data.fields),
        Data::Enum(data) => {
            let (uses_discriminants, mut next) =
                (has_option(&attrs, "borsh", "use_discriminant=true"), quote!(0));
            let variants = data.variants.iter().map(|variant| {
                let stated = variant.discriminant.as_ref().filter(|_| uses_discriminants);
                let tag = stated.map_or(next.clone(), |(_, value)| quote!((#value)));
                next = quote!(#tag + 1);
                let (name, shape) = (variant.ident.unraw().to_string(), shape_of(&variant.fields));
                quote!((#tag, #name, #shape))
            });
            quote!(::stepwise_sdk::describe::Shape::variants(&[#(#variants),*]))
        }
        Data::Union(_) => quote!(compile_error!("a union cannot be stored")),
    };
    generics.type_params_mut().for_each(|it| it.bounds.push(parse_quote!(::stepwise_sdk::Stored)));
    let (parameters, arguments, conditions) = generics.split_for_impl();
    quote! {
        impl #parameters ::stepwise_sdk::Stored for #ident #arguments #conditions {
            #places
            fn shape() -> ::stepwise_sdk::describe::Shape { #shape }
        }
    }
    .into()
}

/// A struct's size, and where its owner is.
fn places_in(fields: &Fields) -> TokenStream {
    let stored = Vec::from_iter(fields.iter().filter(|field| !has_option(&field.attrs, "borsh", "skip")));
    let size_of = |fields: &[&syn::Field]| {
        let types = fields.iter().map(|field| &field.ty);
        quote!(::stepwise_sdk::describe::size_of_all(&[#(<#types as ::stepwise_sdk::Stored>::SIZE),*]))
    };
    // A second mark defines the constant twice, which the compiler refuses.
    let marked = (0..stored.len()).filter(|at| has_option(&stored[*at].attrs, "stored", "owner"));
    let owners = marked.map(|at| {
        let (ty, before, after) = (&stored[at].ty, size_of(&stored[..at]), size_of(&stored[at + 1..]));
        quote! {
            const OWNER: ::stepwise_sdk::describe::Margins = <#ty as ::stepwise_sdk::Stored>::OWNER.within(#before, #after);
        }
    });
    let size = size_of(&stored);
    quote!(const SIZE: ::core::option::Option<u32> = #size; #(#owners)*)
}

/// A single unnamed field stands for its content.
fn shape_of(fields: &Fields) -> TokenStream {
    let stored = fields.iter().enumerate().filter(|(_, field)| !has_option(&field.attrs, "borsh", "skip"));
    let (names, shapes): (Vec<_>, Vec<_>) = stored
        .map(|(position, syn::Field { ident, ty, .. })| {
            let name = ident.as_ref().map_or(position.to_string(), |name| name.unraw().to_string());
            (name, quote!(<#ty as ::stepwise_sdk::Stored>::shape()))
        })
        .unzip();
    match (fields, &shapes[..]) {
        (Fields::Unnamed(_), [only]) => only.clone(),
        _ => quote!(::stepwise_sdk::describe::Shape::fields(&[#((#names, #shapes)),*])),
    }
}

fn has_option(attributes: &[Attribute], name: &str, option: &str) -> bool {
    let mut lists =
        attributes.iter().filter(|it| it.path().is_ident(name)).filter_map(|it| it.meta.require_list().ok());
    lists.any(|list| {
        list.tokens.to_string().split(',').any(|given| String::from_iter(given.split_whitespace()) == option)
    })
}
